package bulk

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
)

// A tree that exceeds one transaction is built in a staging directory beside its destination, and then renamed. A ring record
// lists that directory, so that any peer can remove an abandoned one. The removal renames it first, so a builder that was only
// paused can never publish a part. See docs/formats/records.md.
const (
	// StagingPrefix starts the name of a staging directory.
	StagingPrefix = ".pumalo-partial-copy-"
	removalSuffix = "-removed"
	// These describe the result of rand.Text.
	randomTextAlphabet  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	minRandomTextLength = 26

	stagingKeyPrefix     = "staging/"
	stagingFormatVersion = 1

	stagingRenewalInterval = 10 * time.Second
	// abandonedStagingAge is the time without a renewal after which another peer removes a staging directory.
	abandonedStagingAge  = time.Minute
	stagingSweepInterval = 2 * time.Minute
	stagingRetryInterval = 5 * time.Second
)

type stagingValue struct {
	FormatVersion int    `json:"format_version"`
	Directory     []byte `json:"directory"`
	UID           uint32 `json:"uid"`
	User          string `json:"user"`
	Host          string `json:"host"`
}

// Stager keeps the records of this peer's staging directories, and removes abandoned ones. It is safe for concurrent use.
type Stager struct {
	namespace  *namespace.Namespace
	activeKeys sync.Map

	lifetime context.Context
	stop     context.CancelFunc
	sweeper  sync.WaitGroup
}

// NewStager returns a Stager that does not sweep yet.
func NewStager(n *namespace.Namespace) *Stager {
	s := &Stager{namespace: n}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	return s
}

// StartSweeps calls RemoveAbandoned now, and then periodically until Close.
func (s *Stager) StartSweeps() {
	s.sweeper.Go(func() {
		for delay, retryDelay := time.Duration(0), stagingRetryInterval; goroutine.Sleep(s.lifetime, delay); {
			if err := s.RemoveAbandoned(s.lifetime); err == nil {
				delay, retryDelay = stagingSweepInterval, stagingRetryInterval
			} else {
				s.namespace.Logger.Debug("removing abandoned copies failed and will be retried", "error", err)
				delay, retryDelay = retryDelay, min(2*retryDelay, stagingSweepInterval)
			}
		}
	})
}

// Close interrupts the removals in progress. Their records remain.
func (s *Stager) Close() {
	s.stop()
	s.sweeper.Wait()
}

// Run calls build with an unused name, which build creates in directory and finally renames. If build fails, Run removes
// what has that name, also after ctx has ended.
func (s *Stager) Run(ctx context.Context, credentials *namespace.Credentials, directory id.Identity, build func(stagingName string) error) error {
	key := stagingKeyPrefix + rand.Text()
	value := stagingValue{FormatVersion: stagingFormatVersion, Directory: directory[:], UID: credentials.UID, User: credentials.User}
	s.activeKeys.Store(key, nil)
	defer s.activeKeys.Delete(key)
	if _, err := s.putRecord(ctx, key, value, 0); err != nil {
		return errkind.Unavailable.Errorf("record the staging directory: %v", err) // The tree is unchanged, whatever the outcome.
	}
	renewalContext, stopRenewals := context.WithCancel(s.lifetime)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for goroutine.Sleep(renewalContext, stagingRenewalInterval) {
			_, _ = s.putRecord(s.lifetime, key, value, pointer.AnyRevision) // At worst build fails.
		}
	})
	defer renewer.Wait()
	defer stopRenewals()
	err := build(getStagingName(key))
	// A later sweep repeats what fails here, and removes what a transaction with an unknown outcome may still create.
	if err == nil || s.removeDirectory(s.lifetime, key, value) == nil && errkind.Of(err) != errkind.OutcomeUnknown {
		stopRenewals()
		renewer.Wait() // A renewal would create the record again.
		_ = s.deleteRecord(s.lifetime, key, pointer.AnyRevision)
	}
	return err
}

// IsStagingName reports whether name has the form of a staging directory's: StagingPrefix, and then the result of rand.Text or an identity.
func IsStagingName(name string) bool {
	suffix, hasPrefix := strings.CutPrefix(strings.TrimSuffix(name, removalSuffix), StagingPrefix)
	if !hasPrefix {
		return false
	}
	_, err := id.ParseIdentity(suffix)
	return err == nil || len(suffix) >= minRandomTextLength && strings.Trim(suffix, randomTextAlphabet) == ""
}

func getStagingName(key string) string {
	return StagingPrefix + strings.TrimPrefix(key, stagingKeyPrefix)
}

func (s *Stager) getHost() string { return s.namespace.GetAuthor(&namespace.Credentials{}).Host }

// putRecord returns the new revision.
func (s *Stager) putRecord(ctx context.Context, key string, value stagingValue, expectedRevision id.CommitIndex) (id.CommitIndex, error) {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	value.Host = s.getHost()
	encoded, _ := json.Marshal(value) // Numbers, bytes and strings always encode.
	commit, err := s.namespace.Tree.CommitRecords(ctx, pointer.RecordWrite{Key: key, Value: encoded, ExpectedRevision: expectedRevision})
	return commit.Index, err
}

func (s *Stager) deleteRecord(ctx context.Context, key string, expectedRevision id.CommitIndex) error {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	_, err := s.namespace.Tree.CommitRecords(ctx, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: expectedRevision})
	return err
}

// RemoveAbandoned removes the staging directories of this host that it no longer builds, and those whose record is not renewed.
func (s *Stager) RemoveAbandoned(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	records, err := s.namespace.Tree.Ring.ListRecords(readContext, stagingKeyPrefix, false)
	if err != nil || len(records) == 0 {
		return err
	}
	now, err := s.namespace.Tree.Ring.GetClock(readContext)
	if err != nil {
		return err
	}
	for _, record := range records {
		err = errors.Join(err, s.removeIfAbandoned(ctx, record, now))
	}
	return err
}

func (s *Stager) removeIfAbandoned(ctx context.Context, record pointer.Record, now time.Time) error {
	var value stagingValue
	if err := json.Unmarshal(record.Value, &value); err != nil {
		return errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	if err := record.CheckFormatVersion(value.FormatVersion, stagingFormatVersion); err != nil {
		return err
	}
	if _, isActive := s.activeKeys.Load(record.Key); isActive || value.Host != s.getHost() && now.Sub(record.Time) < abandonedStagingAge {
		return nil
	}
	revision, err := s.putRecord(ctx, record.Key, value, record.Revision) // The other peers then skip it.
	if err == nil {
		err = s.removeDirectory(ctx, record.Key, value)
	}
	if err == nil {
		err = s.deleteRecord(ctx, record.Key, revision)
	}
	if _, isConflict := errors.AsType[*pointer.ConflictError](err); isConflict { // Whoever has rewritten the record deletes it.
		return nil
	}
	return err
}

// removeDirectory acts as root, whom a read-only directory does not stop, and within a checkout as its holder.
func (s *Stager) removeDirectory(ctx context.Context, key string, value stagingValue) error {
	parent, err := id.IdentityFromBytes(value.Directory)
	if err != nil {
		return err
	}
	staged := namespace.Entry{Directory: parent, Name: getStagingName(key)}
	if err = s.removeEntry(ctx, &namespace.Credentials{User: value.User}, staged); errors.Is(err, errkind.CheckedOut) {
		err = s.removeEntry(ctx, &namespace.Credentials{UID: value.UID, User: value.User}, staged)
	}
	return err
}

func (s *Stager) removeEntry(ctx context.Context, credentials *namespace.Credentials, staged namespace.Entry) error {
	removed := namespace.Entry{Directory: staged.Directory, Name: staged.Name + removalSuffix}
	var directory id.Identity
	stepContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	_, _, err := s.namespace.Update(stepContext, credentials, func(change *namespace.Change) error {
		target, err := change.LookupEntry(stepContext, removed)
		if directory = target.Node.Identity; err != nil || target.Node.Exists() {
			return err
		}
		source, err := change.LookupEntry(stepContext, staged)
		if directory = source.Node.Identity; err != nil {
			return err
		}
		return change.Rename(stepContext, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameNoReplace)
	})
	cancel()
	for isComplete := false; err == nil && !isComplete; {
		stepContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
		_, isComplete, err = RemoveSubtree(stepContext, s.namespace, credentials, removed, directory)
		cancel()
	}
	if errkind.Of(err) == errkind.NotFound {
		return nil
	}
	return err
}

// renameTop gives the directory at the batch's path its FinalName.
func (a *application) renameTop(ctx context.Context) error {
	parent := a.top.Root.ParentDirectory
	source, err := a.change.LookupEntry(ctx, namespace.Entry{Directory: parent, Name: a.Path[strings.LastIndexByte(a.Path, '/')+1:]})
	if err != nil {
		return err
	}
	if source.Node.Identity != a.top.Identity {
		return ErrDirectoryMoved
	}
	target, err := a.change.LookupEntry(ctx, namespace.Entry{Directory: parent, Name: a.FinalName})
	if err != nil {
		return err
	}
	return a.change.Rename(ctx, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameNoReplace)
}
