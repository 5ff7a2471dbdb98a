// Package ring changes settings of a cluster, with the credentials of a ring member on this machine.
//
// configPath is the path of that member's configuration file, usually /etc/pumalo/ring.toml. The member need not be
// running, but a majority of the ring must. The caller must be root or the member's user.
package ring

import (
	"context"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

// EnableEncryption has every peer encrypt its disk, permanently. It returns before they have converted what they store;
// the Encryption field of client.Status has their progress. Repeating it is harmless. docs/encryption.md is the manual.
func EnableEncryption(ctx context.Context, configPath string) error {
	administrator, err := openAdministrator(configPath)
	if err != nil {
		return err
	}
	defer administrator.Close()
	return enrollment.EnableEncryption(ctx, administrator.Ring)
}

// IsEncryptionEnabled reads the setting of EnableEncryption.
func IsEncryptionEnabled(ctx context.Context, configPath string) (bool, error) {
	administrator, err := openAdministrator(configPath)
	if err != nil {
		return false, err
	}
	defer administrator.Close()
	return enrollment.ReadEncryptionSetting(ctx, administrator.Ring)
}

func openAdministrator(configPath string) (*node.Administrator, error) {
	config, err := node.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	if config.GetRole() != rpc.RoleRing {
		return nil, errkind.Invalid.Errorf("%s configures role %s, expected role %s", configPath, config.GetRole(), rpc.RoleRing)
	}
	return node.NewAdministrator(config)
}
