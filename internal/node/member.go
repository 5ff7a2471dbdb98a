package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring"
)

func newRingConfig(config *Config, name string, members []enrollment.RingMember) ring.Config {
	ringConfig := ring.Config{Name: name, Directory: config.getRingDirectory(), Retention: time.Duration(config.Ring.InitialRetention)}
	for _, member := range members {
		ringConfig.InitialMembers = append(ringConfig.InitialMembers, ring.Member(member))
	}
	return ringConfig
}

func (p *process) startMember() error {
	authority, err := pki.LoadAuthority(p.config.CredentialsDirectory)
	if err != nil {
		return err
	}
	if err = checkDataAuthority(p.config, p.credentials); err == nil {
		err = recordDataAuthority(p.config, p.credentials)
	}
	if err != nil {
		return err
	}
	// A member with an empty directory needs only the others' addresses.
	var seeds []enrollment.RingMember
	for _, address := range p.addresses.getRingAddresses() {
		seeds = append(seeds, enrollment.RingMember{Address: address})
	}
	ringConfig := newRingConfig(p.config, p.credentials.Name, seeds)
	gate := &enrollment.LevelGate{Transport: p.endpoint}
	ringConfig.Transport, ringConfig.Logger, ringConfig.Metrics, ringConfig.Now = gate, p.logger, p.metrics, p.readWallClock
	ringConfig.AllowsInSyncSets = func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelWitnesses }
	ringConfig.AllowsFeed = func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelChangeFeed }
	ringConfig.AllowsSeals = func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelSeals }
	if ringConfig.RuntimeDirectory, err = prepareRuntimeDirectory(p.config.Ring.RuntimeDirectory); err != nil {
		return err
	}
	p.setPhase("loading the ring's state")
	server, err := ring.Start(ringConfig)
	if err != nil {
		return err
	}
	p.addCleanup(server.Shutdown)
	p.startTask(enrollment.NewServer(p.endpoint, enrollment.ServerConfig{Identity: p.identity, Authority: authority, Ring: p.ring, Transport: p.endpoint,
		GetRingMembers: p.getRingMembers, Settings: p.config.Cluster, Gate: gate}).Run)
	return nil
}

// prepareRuntimeDirectory returns a subdirectory that is named after this boot. A mark from an earlier boot proves
// nothing, and would survive if directory were not on tmpfs.
func prepareRuntimeDirectory(directory string) (string, error) {
	if directory == "" {
		return "", nil
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	return filepath.Join(directory, strings.TrimSpace(string(bootID))), makePrivateDirectory(directory)
}

func (p *process) getRingMembers(ctx context.Context) (members []enrollment.RingMember, err error) {
	status, err := p.ring.GetStatus(ctx)
	for _, member := range status.Members {
		members = append(members, enrollment.RingMember{Name: member.Name, Address: member.Address})
	}
	return members, err
}
