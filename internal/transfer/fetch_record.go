package transfer

import (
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

// updateFetchRecord changes the record of a local directory. An empty record is not stored, and neither is one that the
// caller has no permission to store, as in /tmp.
func updateFetchRecord(directory string, edit func(*localapipb.FetchRecord)) error {
	err := writeFetchRecord(directory, edit)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}

func writeFetchRecord(directory string, edit func(*localapipb.FetchRecord)) error {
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
	if record == nil {
		record = &localapipb.FetchRecord{FormatVersion: fetchRecordFormatVersion}
	}
	if edit(record); len(record.Bases) == 0 {
		return nil
	}
	data, err := record.MarshalVT()
	if err != nil {
		return err
	}
	if !isInFile {
		if err := unix.Setxattr(directory, fetchRecordXattrName, data, 0); !isXattrRefusal(err) {
			return err
		}
	}
	return os.WriteFile(directory+"/"+fetchRecordFileName, data, 0o644)
}

// isXattrRefusal reports whether the file system cannot store an extended attribute. ext4 answers ENOSPC if the
// attributes exceed one block.
func isXattrRefusal(err error) bool {
	return errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.E2BIG)
}

// RecordFetchedFile records in directory that the file of base was fetched. A copy that has another name than in the
// tree leaves a recorded base as it is, because the local file of that name has not changed.
func RecordFetchedFile(directory string, base *localapipb.FetchBase, hasSameName bool) error {
	return updateFetchRecord(directory, func(record *localapipb.FetchRecord) {
		if hasSameName || record.FindBase(base) == nil {
			record.SetBase(base)
		}
	})
}

// RecordOwnCommit records that files of directory were saved at index, if files were ever fetched into it.
func RecordOwnCommit(directory string, index id.CommitIndex) error {
	return updateFetchRecord(directory, func(record *localapipb.FetchRecord) { record.AddOwnCommit(index) })
}
