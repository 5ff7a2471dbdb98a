package transfer

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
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

// updateFetchRecord changes the record of a local directory, unless the caller has no permission to store it, as in /tmp.
// mayCreateFile allows a new record in fetchRecordFileName.
func updateFetchRecord(directory string, mayCreateFile bool, edit func(*localapipb.FetchRecord)) error {
	err := writeFetchRecord(directory, mayCreateFile, edit)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}

func writeFetchRecord(directory string, mayCreateFile bool, edit func(*localapipb.FetchRecord)) error {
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
	if mayCreateFile = mayCreateFile || record != nil; record == nil {
		record = &localapipb.FetchRecord{FormatVersion: fetchRecordFormatVersion}
	}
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
	_, err := os.Lstat(directory + "/" + name)
	hasSameName, isUnused := name == localName, err != nil
	return updateFetchRecord(directory, true, func(record *localapipb.FetchRecord) {
		if hasSameName || record.FindBase(base) == nil && isUnused {
			record.SetBase(base)
			record.AddUser(uint32(os.Geteuid()), uint32(os.Getegid()))
			if statErr == nil {
				record.AddFetchedAttributes(&localapipb.FetchedAttribute{TreeValue: treeMode, LocalValue: status.Mode & 0o777},
					&localapipb.FetchedAttribute{TreeValue: treeGID, LocalValue: status.Gid})
			}
		}
	})
}

// RecordSavedFile records in directory that the result of a put was saved from there.
func RecordSavedFile(directory string, saved *localapipb.FileInfo) error {
	return updateFetchRecord(directory, false, func(record *localapipb.FetchRecord) { record.SetSavedBase(saved.Base, saved.ReplacedIndex) })
}

// SavedDirectory is what a batch has saved from one local directory.
type SavedDirectory struct {
	Result *localapipb.BatchResult
	// Base, which may be nil, is the tree of which the batch had every file.
	Base *localapipb.FetchBase
	// Modes has the permissions of the files by name.
	Modes                 map[string]uint32
	HasOutdatedAttributes bool
}

// RecordOwnCommit records saved in directory.
func RecordOwnCommit(directory string, saved SavedDirectory) error {
	return updateFetchRecord(directory, false, func(record *localapipb.FetchRecord) {
		if index := id.CommitIndex(saved.Result.CommitIndex); index != 0 {
			record.AddBatchCommit(index, saved.Result.ReplacesLink)
		}
		record.ForgetChangedModes(saved.Modes)
		// Outdated attributes are recognized by the tree of the fetch.
		if record.HasOutdatedAttributes = record.HasOutdatedAttributes || saved.HasOutdatedAttributes; saved.Base != nil && !record.HasOutdatedAttributes {
			record.AdvanceBase(saved.Base)
		}
	})
}
