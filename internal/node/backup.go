package node

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring"
)

// backupMagic ends with the format version. docs/formats/backup.md describes the file.
const backupMagic = "pumalo-backup 1\n"

const (
	maxBackupAttempts = 4  // a ring of seven tolerates three damaged members
	maxSymbolicLinks  = 40 // as in Linux
)

// backupHeader precedes its own CRC-32 and the ring's archive.
type backupHeader struct {
	Magic            [len(backupMagic)]byte
	AuthorityKeySeed [ed25519.SeedSize]byte
	BucketBits       uint8
	AllowSameMachine bool
}

func (h *backupHeader) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, h) // every field has a fixed size
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func readBackupHeader(backup io.Reader) (*backupHeader, error) {
	var header backupHeader
	data := make([]byte, binary.Size(header)+crc32.Size)
	if _, err := io.ReadFull(backup, data); err != nil || !bytes.HasPrefix(data, []byte(backupMagic)) {
		return nil, errkind.Invalid.Errorf("the file does not start with %q: it is not a ring backup, or is from a later release", backupMagic)
	}
	if _, err := binary.Decode(data, binary.BigEndian, &header); err != nil || !bytes.Equal(header.encode(), data) {
		return nil, errkind.Corrupt.Errorf("the backup's header fails its checksum")
	}
	return &header, nil
}

// WriteBackup saves the ring's state and the authority's key at path, where a failure leaves a complete backup or none.
// It follows a symbolic link, and also copies the bytes to progress. A snapshot then retains the backup's tree.
func (a *Administrator) WriteBackup(ctx context.Context, path string, progress io.Writer) error {
	header := backupHeader{Magic: [len(backupMagic)]byte([]byte(backupMagic)), AuthorityKeySeed: [ed25519.SeedSize]byte(a.authority.Key.Seed()),
		BucketBits: uint8(a.config.Cluster.BucketBits), AllowSameMachine: a.config.Cluster.AllowSameMachine}
	if err := checkBackupPath(path, &header); err != nil {
		return err
	}
	var index id.CommitIndex
	writeFile := func(output io.Writer) (err error) {
		if _, err = output.Write(header.encode()); err == nil {
			index, err = a.Ring.Backup(ctx, io.MultiWriter(output, progress))
		}
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		err := atomicfile.WriteStream(resolveSymbolicLinks(path), 0o600, writeFile)
		if err == nil {
			break
		}
		// A leader that finds its state damaged steps down, and another member then has an intact one.
		if kind := errkind.Of(err); kind != errkind.Corrupt && kind != errkind.Unavailable && kind != errkind.Canceled || attemptCount == maxBackupAttempts || ctx.Err() != nil {
			return err
		}
	}
	if err := history.MoveBackupSnapshot(ctx, a.Ring, cmp.Or(index, a.Ring.GetObservedIndex())); err != nil {
		return fmt.Errorf("the backup is written, but its tree is retained only for the retention period: %w", err)
	}
	return nil
}

// checkBackupPath fails unless path is unused, or has an earlier backup of the cluster that header describes.
func checkBackupPath(path string, header *backupHeader) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var existing *backupHeader
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		existing, _ = readBackupHeader(file)
	}
	if existing == nil {
		return errkind.Exists.Errorf("%s exists and is not an earlier backup", path)
	} else if existing.AuthorityKeySeed != header.AuthorityKeySeed {
		return errkind.Exists.Errorf("%s is a backup of another cluster", path)
	}
	return nil
}

// resolveSymbolicLinks returns the path to which the last component of path leads, even if that does not exist.
func resolveSymbolicLinks(path string) string {
	for range maxSymbolicLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = directory + target // filepath.Join would misread ".." after a link to a directory.
		}
		path = target
	}
	directory, name := filepath.Split(path)
	if resolved, err := filepath.EvalSymlinks(directory); err == nil {
		return filepath.Join(resolved, name)
	}
	return path
}

// CreateFromBackup is CreateInitialNode for the only member of a ring that has the state, authority and settings of backup.
func CreateFromBackup(configPath string, config *Config, name string, backup io.Reader) error {
	backup = bufio.NewReader(backup)
	header, err := readBackupHeader(backup)
	if err != nil {
		return err
	}
	config.Cluster = enrollment.ClusterSettings{BucketBits: int(header.BucketBits), AllowSameMachine: header.AllowSameMachine}
	return createNode(configPath, config, name, &pki.Authority{Key: ed25519.NewKeyFromSeed(header.AuthorityKeySeed[:])},
		func(ringConfig ring.Config) error {
			ringConfig.CheckBackup = func(hasRecord func(string) bool) error { return enrollment.CheckNameIsUnused(name, hasRecord) }
			return ring.Restore(ringConfig, backup)
		})
}

// RestoreMember makes a stopped member, whose data directory is empty, the only member of a ring with the state of backup.
func RestoreMember(config *Config, backup io.Reader) error {
	backup = bufio.NewReader(backup)
	header, err := readBackupHeader(backup)
	if err != nil {
		return err
	}
	return bootstrapSingleMemberRing(config, func(ringConfig ring.Config) error {
		authority, err := pki.LoadAuthority(config.CredentialsDirectory)
		if err != nil {
			return err
		}
		if !bytes.Equal(authority.Key.Seed(), header.AuthorityKeySeed[:]) {
			return errkind.Invalid.Errorf("the backup is of another cluster than the credentials in %s", config.CredentialsDirectory)
		}
		return ring.Restore(ringConfig, backup)
	})
}

// RecoverMember makes a stopped member the only member of a ring with the state on its own disk.
func RecoverMember(config *Config, acceptsIncompleteLog bool) error {
	return bootstrapSingleMemberRing(config, func(ringConfig ring.Config) error {
		ringConfig.AcceptsIncompleteLog = acceptsIncompleteLog
		return ring.Recover(ringConfig)
	})
}

func bootstrapSingleMemberRing(config *Config, bootstrapRing func(ring.Config) error) error {
	credentials, err := loadCredentials(config)
	if err != nil {
		return err
	}
	return changeStoppedMember(config, credentials, []enrollment.RingMember{{Name: credentials.Name, Address: config.Address}}, bootstrapRing)
}
