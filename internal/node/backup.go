package node

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring"
)

// backupMagic ends with the format version. docs/formats/backup.md describes the file.
const backupMagic = "pumalo-backup 1\n"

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

// WriteBackup saves the ring's state and the authority's key at path, which a failure leaves unchanged.
// It also copies the bytes to progress.
func (a *Administrator) WriteBackup(ctx context.Context, path string, progress io.Writer) error {
	if existing, err := os.Open(path); err == nil {
		_, err = readBackupHeader(existing)
		if _ = existing.Close(); err != nil {
			return errkind.Exists.Errorf("%s exists and is not an earlier backup", path)
		}
	}
	header := backupHeader{Magic: [len(backupMagic)]byte([]byte(backupMagic)), AuthorityKeySeed: [ed25519.SeedSize]byte(a.authority.Key.Seed()),
		BucketBits: uint8(a.config.Cluster.BucketBits), AllowSameMachine: a.config.Cluster.AllowSameMachine}
	return atomicfile.WriteStream(path, 0o600, func(output io.Writer) error {
		if _, err := output.Write(header.encode()); err != nil {
			return err
		}
		return a.Ring.Backup(ctx, io.MultiWriter(output, progress))
	})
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
		func(ringConfig ring.Config) error { return ring.Restore(ringConfig, backup) })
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
func RecoverMember(config *Config) error { return bootstrapSingleMemberRing(config, ring.Recover) }

func bootstrapSingleMemberRing(config *Config, bootstrapRing func(ring.Config) error) error {
	credentials, err := loadCredentials(config)
	if err != nil {
		return err
	}
	return changeStoppedMember(config, credentials.Name, []enrollment.RingMember{{Name: credentials.Name, Address: config.Address}}, bootstrapRing)
}
