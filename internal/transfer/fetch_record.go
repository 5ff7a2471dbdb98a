package transfer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// A local directory records which versions were fetched into it, so that saving its files never replaces a later one.
// See docs/formats/fetch-record.md.
const (
	fetchRecordXattrName = "user.pumalo.fetched"
	// fetchRecordFileName holds the record where the extended attribute cannot be stored.
	fetchRecordFileName      = ".pumalo-fetched"
	fetchRecordFormatVersion = 1

	// The wait for the directory's lock is bounded, because a script around the command may hold it.
	lockAttemptCount = 200
	lockInterval     = 5 * time.Millisecond
)

// readFetchRecord returns the record of a local directory, or nil. isInFile reports where it is stored.
func readFetchRecord(directory string) (record *localapipb.FetchRecord, isInFile bool, err error) {
	data, err := os.ReadFile(directory + "/" + fetchRecordFileName)
	if isInFile = err == nil; errors.Is(err, fs.ErrNotExist) {
		data, err = readSizedValue(func(buffer []byte) (int, error) { return unix.Getxattr(directory, fetchRecordXattrName, buffer) })
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	record = &localapipb.FetchRecord{}
	if record.UnmarshalVT(data) != nil || record.FormatVersion != fetchRecordFormatVersion {
		return nil, isInFile, errkind.Invalid.Errorf("the record of the fetched versions is damaged, or from a later release: remove the directory's extended attribute %s or its file %s",
			fetchRecordXattrName, fetchRecordFileName)
	}
	return record, isInFile, nil
}

// getSourceKey identifies an open local directory through renames and remounts. Not every file system has the birth time.
func getSourceKey(descriptor int, inodeNumber uint64) uint64 {
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = unix.StatxTimestamp{}
	}
	hash := id.HashBlock(fmt.Append(nil, inodeNumber, status.Btime.Sec, status.Btime.Nsec))
	return binary.BigEndian.Uint64(hash[:])
}

// recordAccess is how far an update may go in a directory that has no record of its cluster.
type recordAccess uint8

const (
	updateOnly recordAccess = iota
	// startInXattr starts a record unless the directory has one of another cluster, or is in the tree, where it would be a change.
	startInXattr
	// startAnywhere replaces the record of another cluster, and may create fetchRecordFileName.
	startAnywhere
)

func isInTree(directory string) bool {
	var system unix.Statfs_t
	if unix.Statfs(directory, &system) != nil || system.Type != unix.FUSE_SUPER_MAGIC {
		return false
	}
	table, tableErr := mounttable.Load()
	absolutePath, err := filepath.Abs(directory)
	mount, _, isInMount := table.FindMount(absolutePath)
	return tableErr == nil && err == nil && isInMount && mount.SocketPath != ""
}

// updateFetchRecord changes the record of a local directory, unless the caller has no permission to store it, as in /tmp.
func updateFetchRecord(directory string, clusterID uint64, access recordAccess, edit func(*localapipb.FetchRecord)) error {
	err := writeFetchRecord(directory, clusterID, access, edit)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}

func writeFetchRecord(directory string, clusterID uint64, access recordAccess, edit func(*localapipb.FetchRecord)) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	for attempt := 0; attempt < lockAttemptCount && errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK); attempt++ {
		time.Sleep(lockInterval)
	}
	record, isInFile, err := readFetchRecord(directory)
	if err != nil {
		return err
	}
	mayCreateFile, isForeign := access == startAnywhere || record != nil, record.IsOfOtherCluster(clusterID)
	if record == nil || isForeign {
		if access == updateOnly || access == startInXattr && (isForeign || isInTree(directory)) {
			return nil
		}
		record = &localapipb.FetchRecord{FormatVersion: fetchRecordFormatVersion}
	}
	record.ClusterId = cmp.Or(clusterID, record.ClusterId)
	edit(record)
	data, err := record.MarshalVT()
	if err != nil {
		return err
	}
	if !isInFile {
		if err := unix.Setxattr(directory, fetchRecordXattrName, data, 0); !isXattrRefusal(err) || !mayCreateFile {
			return err
		}
	}
	// A full disk or a kill must leave the previous record.
	temporaryPath := directory + "/" + NewTemporaryName()
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, directory+"/"+fetchRecordFileName)
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // A later export removes it otherwise.
	}
	return err
}

// isXattrRefusal reports whether the file system cannot store an extended attribute. ext4 answers ENOSPC if the
// attributes exceed one block.
func isXattrRefusal(err error) bool {
	return errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.E2BIG)
}

// RecordFetchedFile records in directory that the file of base was fetched. A copy that has another name than in the
// tree says nothing about a local file of that name, or one that a base already describes. treeMode and treeGID are the version's.
func RecordFetchedFile(directory string, base *localapipb.FetchBase, name, localName string, treeMode, treeGID uint32) error {
	var status unix.Stat_t
	statErr := unix.Lstat(directory+"/"+localName, &status)
	localACL, _ := readAccessACL(directory + "/" + localName)
	_, err := os.Lstat(directory + "/" + name)
	hasSameName, isUnused := name == localName, err != nil
	return updateFetchRecord(directory, base.ClusterId, startAnywhere, func(record *localapipb.FetchRecord) {
		if hasSameName || record.FindBase(base) == nil && isUnused {
			record.SetBase(base)
			record.AddUser(uint32(os.Geteuid()), uint32(os.Getegid()))
			if len(localACL) > 0 {
				record.AddFetchedACL(localACL.HashEntries())
			}
			if statErr == nil {
				record.AddFetchedAttributes(&localapipb.FetchedAttribute{TreeValue: treeMode, LocalValue: status.Mode & 0o777},
					&localapipb.FetchedAttribute{TreeValue: treeGID, LocalValue: status.Gid})
			}
		}
	})
}

// RecordSavedFile records in directory that the result of a put was saved from there.
func RecordSavedFile(directory string, saved *localapipb.FileInfo) error {
	return updateFetchRecord(directory, saved.Base.ClusterId, startInXattr, func(record *localapipb.FetchRecord) { record.SetSavedBase(saved.Base, saved.ReplacedIndex) })
}

// SavedDirectory is what a batch has saved from one local directory.
type SavedDirectory struct {
	Result     *localapipb.BatchResult
	EntryIndex uint32
	// Modes has the permissions of the files by name.
	Modes                 map[string]uint32
	HasOutdatedAttributes bool
	// IsPublished is false for an import, which starts no record in its source.
	IsPublished bool
}

// RecordOwnCommit records saved in directory, for other workstations and for copies of it. The peer has its own record.
func RecordOwnCommit(directory string, saved SavedDirectory) error {
	access := updateOnly
	if saved.IsPublished {
		access = startInXattr
	}
	return updateFetchRecord(directory, saved.Result.ClusterId, access, func(record *localapipb.FetchRecord) {
		record.ForgetChangedModes(saved.Modes)
		record.AddBatch(saved.Result, saved.EntryIndex, saved.HasOutdatedAttributes)
	})
}
