// Package ring is a member of the consensus ring, which orders the changes of identity-to-version pointers.
//
// A Server owns the data directory and runs one replica at a time. It reopens the replica after a disk error, and to
// install a downloaded state. The replica drives etcd's Raft library: whichever goroutine has an input steps it under
// one mutex, while one goroutine appends to the log and another applies committed entries.
package ring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/seal"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

const (
	reopenDelay = 500 * time.Millisecond
	joinTimeout = 10 * time.Second
)

var (
	errClosed        = errors.New("the ring member is closed")
	errStateReceived = errors.New("a newer state was downloaded")
)

// Server is a running ring member.
type Server struct {
	receipts  *receipt.Table
	config    Config
	directory *dataDirectory
	metrics   *metrics
	witness   *witness.Service // the member's own, through which a leader can exclude it without the peers
	selector  *witness.Selector

	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	supervisor  sync.WaitGroup
	closeOnce   func() error

	replica atomic.Pointer[replica] // nil while none is open
	problem atomic.Pointer[string]  // why none is open

	spool atomic.Pointer[logSpool] // from a complete download until the next replica opens

	// Owned by the supervisor.
	lastMark      mark     // of the previous replica, if that was verified
	seedAddresses []string // of the members that a join asks
	joinedRingID  uint64   // of the last ring that had this process as a member; zero if there was none

	sealKeeper *seal.Keeper // lent to the open replica's maintainSeal
}

// Start opens the member's directory and serves on config.Transport. With an empty directory it asks
// config.InitialMembers for admission and downloads their state, in the background.
func Start(config Config) (*Server, error) {
	config.applyDefaults()
	directory, err := lockDataDirectory(config)
	if err != nil {
		return nil, err
	}
	if err := config.FS.RemoveAll(directory.getPath(spoolDirectory)); err != nil {
		return nil, errors.Join(err, directory.lock.Close())
	}
	s := &Server{config: config, directory: directory}
	s.lifetime, s.endLifetime = context.WithCancelCause(context.Background())
	s.closeOnce = sync.OnceValue(directory.lock.Close)
	s.metrics = newMetrics(config.Metrics)
	s.seedAddresses = config.listInitialAddresses()
	s.witness, s.selector = witness.NewService(config.Name, config.Transport), witness.NewSelector(config.Transport)
	seal.ServeRegisters(config.Name, config.Transport, config.FS, directory.getPath(registersDirectory))
	s.registerHandlers()
	first, err := s.openReplica(nil)
	if err != nil && !errors.Is(err, errNoState) && !errors.Is(err, errSuperseded) {
		return nil, errors.Join(err, s.Close())
	}
	s.supervisor.Go(func() { s.superviseReplicas(first, err) })
	if first != nil {
		if err := first.checkOwnAddress(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// Close stops the member. It writes nothing, so it is equivalent to a crash of the process.
func (s *Server) Close() error {
	s.endLifetime(errClosed)
	s.supervisor.Wait()
	return s.closeOnce()
}

func (s *Server) setProblem(format string, arguments ...any) {
	s.problem.Store(new(fmt.Sprintf(format, arguments...)))
}

func (s *Server) reportFullDisk(cause error) { s.setProblem("cannot use its disk: %v", cause) }

// openReplica passes onOpenWait to state.Open.
func (s *Server) openReplica(onOpenWait func(error)) (*replica, error) {
	if s.directory.contains(supersededFileName) {
		return nil, errSuperseded
	}
	s.setProblem("is loading its state")
	opened, err := openReplica(s, onOpenWait)
	s.replica.Store(opened)
	return opened, err
}

// superviseReplicas takes the result of openReplica, and opens the next replica whenever one ends or fails to open.
func (s *Server) superviseReplicas(current *replica, err error) {
	for isFirst := true; ; isFirst = false {
		if current != nil {
			err = s.waitForReplica(current)
		} else if errors.Is(err, errNoState) && !isFirst {
			s.reportAndWait("has fetched a damaged state", err)
		}
		for errors.Is(err, errNoState) && s.lifetime.Err() == nil {
			if joinErr := s.joinRing(); joinErr == nil {
				err = errStateReceived
			} else {
				s.reportAndWait("has no state and cannot fetch it", joinErr)
			}
		}
		if errors.Is(err, errSuperseded) {
			s.setProblem(supersededProblem)
			s.config.Logger.Error("ring member " + supersededProblem)
			return
		} else if !errors.Is(err, errStateReceived) {
			s.reportAndWait("cannot use its disk", err)
		}
		if s.lifetime.Err() != nil {
			return
		}
		current, err = s.openReplica(s.reportFullDisk)
	}
}

func (s *Server) reportAndWait(problem string, cause error) {
	if s.lifetime.Err() == nil {
		s.setProblem("%s: %v", problem, cause)
		s.config.Logger.Warn("ring member "+problem, "error", cause)
		goroutine.Sleep(s.lifetime, reopenDelay)
	}
}

// waitForReplica closes current once it has ended, and returns the cause.
func (s *Server) waitForReplica(current *replica) error {
	<-current.lifetime.Done()
	s.replica.Store(nil)
	cause := context.Cause(current.lifetime)
	if errors.Is(cause, syscall.ENOSPC) {
		s.reportFullDisk(cause) // The state may not close until there is space.
	}
	if err := current.close(); err != nil {
		s.config.Logger.Warn("ring member did not close cleanly", "error", err)
	}
	s.lastMark, s.seedAddresses, s.joinedRingID = current.lastMark, current.store.GetMembership().ListAddresses(), current.clusterID
	if errors.Is(cause, errSuperseded) {
		if err := s.directory.markSuperseded(); err != nil {
			s.config.Logger.Warn("ring member cannot record that its ring is replaced", "error", err)
		}
	}
	if !errors.Is(cause, errkind.Corrupt) {
		return cause
	}
	if err := quarantine(s.config, s.directory, stateDirectory, cause); err != nil {
		return err
	}
	return errNoState
}

// joinRing makes this node a member, unless it is one or was removed while it ran, and downloads the newest state.
func (s *Server) joinRing() error {
	client := ringclient.New(ringclient.Config{Transport: s.config.Transport, Addresses: s.seedAddresses})
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.lifetime, joinTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	var sourceAddress string
	switch {
	case slices.ContainsFunc(status.Members, s.isSelf):
		if sourceAddress = findStateSource(status); sourceAddress == "" {
			err = errkind.Unavailable.Errorf("no ring member with a state answers")
		}
	case s.joinedRingID != 0 && s.joinedRingID == client.GetRingID():
		err = errkind.NotPermitted.Errorf("it %s", removedProblem)
	default:
		sourceAddress, err = client.AddMember(ctx, s.config.Name, s.config.Transport.Address())
	}
	if err != nil {
		return err
	}
	s.joinedRingID = client.GetRingID()
	s.setProblem("is downloading the state from %s", sourceAddress)
	return s.downloadState(s.lifetime, sourceAddress)
}

func (s *Server) isSelf(member ringclient.MemberStatus) bool {
	return member.Name == s.config.Name && member.Address == s.config.Transport.Address()
}

// findStateSource returns the address of the leader, or else of the member with the newest state. Restarted members may
// need this node's answer to their polls before they can elect a leader.
func findStateSource(status ringclient.Status) string {
	var source ringclient.MemberStatus
	for _, member := range status.Members {
		if member.Name == status.Leader {
			return member.Address
		}
		if member.Term > 0 && member.CommitIndex >= source.CommitIndex {
			source = member
		}
	}
	return source.Address
}

func (s *Server) downloadState(ctx context.Context, address string) error {
	s.config.Logger.Info("ring member downloads the state", "source", address)
	s.metrics.stateDownloads.Inc()
	var spool *logSpool
	err := s.directory.receiveState(func() error {
		onOpen := func(checkpointID uint64) { spool = startLogSpool(s, address, checkpointID) }
		_, err := ringclient.CopyCheckpoint(ctx, s.config.Transport, address, onOpen, s.directory.writeIncomingFile)
		return err
	})
	if err != nil {
		spool.close()
		return err
	}
	s.spool.Store(spool)
	return nil
}
