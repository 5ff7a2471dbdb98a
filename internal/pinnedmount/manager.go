// Package pinnedmount mounts read-only trees as of one commit, where a workstation's users ask for them.
//
// The kernel's mount table is the only lasting state: a mount's source names its peer's socket and its commit index,
// from which a restarted peer restores it.
package pinnedmount

import (
	"errors"
	"os"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/mount/pinned"
	"github.com/pumalo/pumalo/internal/mount/treefs"
)

const maxMountsPerUser = 64

// Manager holds the pinned mounts of one peer. It is safe for concurrent use.
type Manager struct {
	template treefs.Config

	// mu serializes mounting and unmounting.
	mu sync.Mutex
	// served has each mount until its last open file is closed, which may be after it was unmounted.
	served   map[*pinned.View]pinned.Owner
	isClosed bool
}

// Start returns a Manager whose mounts use template, apart from its Directory. It takes over the resumed pinned
// mounts, and replaces the dead ones that the peer's previous process left behind.
func Start(template treefs.Config, resumed map[*pinned.View]pinned.Owner) (*Manager, error) {
	m := &Manager{template: template, served: make(map[*pinned.View]pinned.Owner)}
	stacks, err := listStacks(template.SocketPath)
	m.mu.Lock()
	defer m.mu.Unlock()
	resumedMinors := map[int]bool{}
	for view, owner := range resumed {
		resumedMinors[owner.DeviceMinor] = true
		m.addLocked(view, owner, template.Namespace.PinIndex(view.GetIndex()))
	}
	for directory, dead := range stacks {
		if resumedMinors[dead.getTop().Minor] {
			continue
		}
		if err := m.restoreLocked(dead); err != nil {
			template.Logger.Warn("restoring a pinned mount failed", "directory", directory, "error", err)
		}
	}
	return m, err
}

// restoreLocked replaces the dead mounts at one directory without uncovering it.
func (m *Manager) restoreLocked(dead mountStack) error {
	config := pinned.Config{Config: m.template, Index: dead[0].index, IsRestored: true}
	config.Directory = dead[0].Mountpoint
	if os.Geteuid() != 0 {
		return m.serveLocked(config, uint32(os.Geteuid()))
	}
	if err := dead[1:].detach(); err != nil {
		return err
	}
	root, err := dead[0].openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	ownerUID, err := findCoveredOwner(config.Directory)
	if err != nil {
		config.Logger.Warn("only root can remove a restored pinned mount, because its owner is unknown", "directory", config.Directory, "error", err)
	}
	return m.serveOnLocked(root, config, ownerUID)
}

// Mount shows the tree as of index at directory, an absolute path without symbolic links. The directory must be
// empty, and belong to callerUID unless that is root.
func (m *Manager) Mount(directory string, index id.CommitIndex, callerUID uint32) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	mountCount := 0
	for _, served := range m.served {
		if served.UID == callerUID {
			mountCount++
		}
	}
	switch {
	case m.isClosed:
		return errkind.Unavailable.Errorf("the peer is stopping")
	case index == 0:
		return errkind.Invalid.Errorf("the commit index is 0, expected at least 1")
	case mountCount >= maxMountsPerUser:
		return errkind.TooLarge.Errorf("uid %d has %d pinned mounts, which is the limit", callerUID, mountCount)
	}
	return m.mountLocked(directory, index, callerUID)
}

func (m *Manager) mountLocked(directory string, index id.CommitIndex, callerUID uint32) error {
	mountPoint, ownerUID, err := openMountPoint(directory, callerUID)
	if err != nil {
		return err
	}
	defer mountPoint.Close()
	config := pinned.Config{Config: m.template, Index: index}
	config.Directory = directory
	if os.Geteuid() != 0 {
		return m.serveLocked(config, ownerUID) // fusermount3 makes its own checks
	}
	return m.serveOnLocked(mountPoint, config, ownerUID)
}

func (m *Manager) serveOnLocked(mountPoint *os.File, config pinned.Config, ownerUID uint32) error {
	return mountByDescriptor(mountPoint, func(stagingDirectory string) error {
		config.Directory = stagingDirectory
		return m.serveLocked(config, ownerUID)
	})
}

func (m *Manager) serveLocked(config pinned.Config, ownerUID uint32) error {
	if err := mount.CheckAvailable(); err != nil {
		return err
	}
	server, err := pinned.Mount(config, mount.ReplaceDeadMount)
	if err != nil {
		return err
	}
	mounted, err := findStack(config.SocketPath, config.Directory)
	if err != nil {
		return errors.Join(err, mount.Detach(config.Directory))
	}
	owner := pinned.Owner{UID: ownerUID, DeviceMinor: mounted.getTop().Minor}
	server.SaveOwner(owner)
	m.addLocked(server, owner, func() {})
	return nil
}

// addLocked calls release once the mount has ended.
func (m *Manager) addLocked(server *pinned.View, owner pinned.Owner, release func()) {
	m.served[server] = owner
	go func() {
		<-server.Done()
		release()
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.served, server)
	}()
}

// Unmount removes the pinned mount at directory, for that directory's owner or root. Open files stay readable.
func (m *Manager) Unmount(directory string, callerUID uint32) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	mounted, err := findStack(m.template.SocketPath, directory)
	if err != nil {
		return err
	}
	if callerUID == 0 {
		return mounted.detach()
	}
	for _, served := range m.served {
		if served.DeviceMinor == mounted.getTop().Minor && callerUID == served.UID {
			return mounted.detach()
		}
	}
	return errkind.NotPermitted.Errorf("the mount at %q does not belong to uid %d", directory, callerUID)
}

// Close makes every pinned mount fail with ENOTCONN. They stay in place until the next Start or DetachAll.
func (m *Manager) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isClosed = true
	for server := range m.served {
		server.Stop()
	}
	return nil
}

// DetachAll removes the pinned mounts of the peer at socketPath, which may be dead.
func DetachAll(socketPath string) error {
	stacks, err := listStacks(socketPath)
	for _, mounted := range stacks {
		err = errors.Join(err, mounted.detach())
	}
	return err
}
