package ring

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/raftlog"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/state"
)

// ErrIncompleteLog refuses a Recover whose result other members' disks may improve on.
var ErrIncompleteLog = errkind.NotPermitted.Errorf("this member has lost its log or a part of it, so it may lack commits that a surviving member has")

// Initialize prepares the empty directory of one of config.InitialMembers, once, when the cluster is created. Every
// initial member must be given the same members and retention. It does not use config.Transport.
func Initialize(config Config) error {
	config.applyDefaults()
	if config.Retention < 0 {
		return errkind.Invalid.Errorf("retention %s is negative", config.Retention)
	}
	return bootstrapEmptyDirectory(config, func(directory *dataDirectory) error {
		return state.Create(newStateConfig(config, directory, incomingDirectory), newMembership(config.InitialMembers, nil, 0), config.Retention)
	})
}

// Restore is Initialize with the state in backup, which ringclient.Client.Backup wrote. The restored ring is a new
// one: members of the old ring cannot take part until their directories are emptied.
func Restore(config Config, backup io.Reader) error {
	config.applyDefaults()
	return bootstrapEmptyDirectory(config, func(directory *dataDirectory) error {
		if err := ringclient.ReadBackup(backup, directory.writeIncomingFile); err != nil {
			return err
		}
		return reassignIncomingState(config, directory, func(store *state.Store) error {
			if store.PinBackupTree(); config.CheckBackup == nil {
				return nil
			}
			return config.CheckBackup(func(key string) bool { return store.ReadRecords([][]byte{[]byte(key)})[0].Revision != 0 })
		})
	})
}

// Recover turns the directory of a stopped member into that of a new ring whose only member it is, with everything in
// its log. It is the last resort after a majority of the disks is lost, and loses the commits that never reached this
// member. The other members then join with empty directories. The member's address is that in config.InitialMembers.
func Recover(config Config) error {
	config.applyDefaults()
	directory, err := lockDataDirectory(config)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	if err := directory.installReceivedState(); err != nil {
		return err
	}
	if !directory.contains(stateDirectory) {
		return errkind.NotFound.Errorf("%s holds no ring state to recover from", config.Directory)
	}
	config.InitialMembers = slices.DeleteFunc(slices.Clone(config.InitialMembers), func(member Member) bool { return member.Name != config.Name })
	if err := checkInitialMembers(config); err != nil {
		return err
	}
	return bootstrapRing(config, directory, func(directory *dataDirectory) error {
		if err := copyStateToIncoming(config, directory); err != nil {
			return err
		}
		return reassignIncomingState(config, directory, func(store *state.Store) error {
			log, err := openLog(config, directory)
			if err != nil {
				return err
			}
			membership := store.GetMembership()
			hasLostData := log.GetState().IsDamaged || log.GetState().ClusterID != membership.ClusterId
			if hasLostData && len(membership.Members) > 1 && !config.AcceptsIncompleteLog {
				return ErrIncompleteLog
			}
			return applyWholeLog(log, store)
		})
	})
}

func copyStateToIncoming(config Config, directory *dataDirectory) error {
	store, err := state.Open(newStateConfig(config, directory, stateDirectory))
	if err != nil {
		return err
	}
	defer store.Close()
	if store.GetMembership().FindByName(config.Name) == nil {
		return errkind.Invalid.Errorf("%s was removed from the ring; recover from another member", config.Name)
	}
	path := directory.getPath(incomingDirectory)
	if err = config.FS.RemoveAll(path); err == nil {
		_, err = store.WriteCheckpoint(context.Background(), path)
	}
	return err
}

func applyWholeLog(log *raftlog.Log, store *state.Store) error {
	applied := store.GetSummary().Applied
	if !containsPosition(log, applied) || applied == log.GetLast() {
		return nil
	}
	entries, err := log.Entries.Entries(applied.Index+1, log.GetLast().Index+1, math.MaxUint64)
	for i := 0; i < len(entries) && err == nil; i++ {
		if entries[i].GetType() == raftpb.EntryNormal {
			_, err = store.Apply(getPosition(entries[i]), entries[i].Data)
		}
	}
	return err
}

func reassignIncomingState(config Config, directory *dataDirectory, prepare func(*state.Store) error) error {
	store, err := state.Open(newStateConfig(config, directory, incomingDirectory))
	if err != nil {
		return err
	}
	if err = checkMembersStopped(config, store.GetMembership()); err == nil {
		err = prepare(store)
	}
	if err == nil {
		var now time.Time
		if len(config.InitialMembers) == 1 {
			now = config.Now()
		}
		err = store.Reassign(context.Background(), newMembership(config.InitialMembers, store.GetMembership(), store.GetSummary().Applied.Index), now)
	}
	return errors.Join(err, store.Close())
}

func bootstrapEmptyDirectory(config Config, produceState func(*dataDirectory) error) error {
	if err := checkInitialMembers(config); err != nil {
		return err
	}
	directory, err := lockDataDirectory(config)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	if slices.ContainsFunc([]string{stateDirectory, receivedDirectory, logDirectory}, directory.contains) {
		return errkind.Exists.Errorf("%s already holds a ring member's data", config.Directory)
	}
	return bootstrapRing(config, directory, produceState)
}

// bootstrapRing installs the state that produceState writes to incomingDirectory, with an empty, undamaged log.
func bootstrapRing(config Config, directory *dataDirectory, produceState func(*dataDirectory) error) error {
	if err := directory.receiveState(func() error { return produceState(directory) }); err != nil {
		return err
	}
	opened, err := openStorage(config, directory, nil, nil, nil)
	if err != nil {
		return err
	}
	logState := opened.log.GetState()
	logState.IsDamaged = false
	if err = opened.log.Append(nil, logState); err == nil {
		err = opened.markFile.write(newMark(opened.log))
	}
	if err == nil {
		err = errors.Join(config.FS.RemoveAll(directory.getPath(supersededFileName)), atomicfile.SyncDirectory(config.FS, config.Directory))
	}
	return errors.Join(err, opened.close())
}

func checkInitialMembers(config Config) error {
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, member := range config.InitialMembers {
		if member.Name == "" || member.Address == "" || names[member.Name] || addresses[member.Address] {
			return errkind.Invalid.Errorf("initial member %q at %q needs a name and an address of its own", member.Name, member.Address)
		}
		names[member.Name], addresses[member.Address] = true, true
	}
	if !names[config.Name] || len(names) > maxMemberCount {
		return errkind.Invalid.Errorf("expected 1 to %d initial members that include %q, got %v", maxMemberCount, config.Name, config.InitialMembers)
	}
	return nil
}

// newMembership returns the same value on every initial member. predecessor and logIndex identify the state that the ring
// starts from, if any.
func newMembership(initialMembers []Member, predecessor *ringpb.Membership, logIndex uint64) *ringpb.Membership {
	initialMembers = slices.SortedFunc(slices.Values(initialMembers), func(first, second Member) int { return strings.Compare(first.Name, second.Name) })
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, initialMembers, predecessor.GetClusterId(), logIndex)
	if len(initialMembers) == 1 {
		_, _ = fmt.Fprint(hash, rand.Uint64()) // so that a joiner's mark from an earlier ring with this initial member does not apply
	}
	membership := &ringpb.Membership{ClusterId: hash.Sum64(), Version: 1, NextMemberId: uint64(len(initialMembers)) + 1}
	if predecessor != nil {
		membership.Version = predecessor.Version + ringpb.MembershipVersionGap
	}
	for i, member := range initialMembers {
		membership.Members = append(membership.Members, &ringpb.Member{Id: uint64(i) + 1, Name: member.Name, Address: member.Address})
	}
	return membership
}
