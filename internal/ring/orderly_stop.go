package ring

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/seal"
)

const registrationInterval = 500 * time.Millisecond

// sealState is what a replica knows about the seal of its previous run. r.mutex guards it.
type sealState struct {
	isPending bool // the member may promise nothing yet
	hasMark   bool // the high-water mark covers the member
	matches   bool // the log has everything that the seal's mark records
	canPoll   bool // enough voters have answered a poll
	problem   error
}

// errShutDown is the cause of a lifetime that Shutdown has ended.
var errShutDown = fmt.Errorf("%w by a shutdown", errClosed)

// Shutdown is Close, and also stores the commit index and seals the disk. After a reboot a bare majority can then restart,
// and a minority still has every commit that it had applied.
func (s *Server) Shutdown() error {
	s.endLifetime(errShutDown)
	s.supervisor.Wait()
	var err error
	if s.sealKeeper != nil && s.lastMark.ClusterID == s.sealKeeper.ClusterID && s.lastMark.MemberID == s.sealKeeper.MemberID {
		err = s.sealKeeper.Write(s.lastMark.encode())
	}
	s.sealKeeper = nil
	return errors.Join(err, s.Close())
}

// openSeal follows verifyWithMark, and withdraws its verdict until a pending seal is spent.
func (r *replica) openSeal() (err error) {
	s, stored := r.server, newMark(r.log)
	if s.sealKeeper == nil || s.sealKeeper.ClusterID != stored.ClusterID || s.sealKeeper.MemberID != stored.MemberID {
		s.sealKeeper, err = seal.Open(seal.Config{
			ClusterID: stored.ClusterID, MemberID: stored.MemberID,
			Transport: r.config.Transport, FS: r.config.FS, Path: s.directory.getPath(sealFileName),
		})
	}
	if err != nil || s.sealKeeper.GetPending() == nil {
		return err
	}
	sealed := decodeMark(s.sealKeeper.GetPending().Mark)
	r.seal = sealState{isPending: true, hasMark: r.isVerified, matches: sealed.describes(stored) && !sealed.isAheadOf(stored)}
	r.isVerified = false
	return nil
}

// maintainSeal spends a pending seal, and then keeps the registrars of the next one current.
func (r *replica) maintainSeal() {
	keeper := r.server.sealKeeper
	for keeper.GetPending() != nil {
		r.mutex.Lock()
		hasOtherProof := r.seal.hasMark || r.seal.canPoll || r.isVerified
		r.mutex.Unlock()
		isProved, err := keeper.Spend(r.lifetime, hasOtherProof)
		r.mutex.Lock()
		if r.seal.isPending, r.seal.problem = err != nil, err; err == nil && (r.seal.hasMark || isProved && r.seal.matches) {
			r.finishVerificationLocked(recovery.Fence{})
		}
		r.unlockAndSend()
		if err != nil && !goroutine.Sleep(r.lifetime, verificationLimits.RetryDelay) {
			return
		}
	}
	for isRunning := true; isRunning; isRunning = goroutine.Sleep(r.lifetime, registrationInterval) {
		if r.config.AllowsSeals() {
			keeper.Register(r.lifetime, r.listRegistrars())
		}
	}
}

// waitForSeal takes a round of polls that began while the seal was pending, and delays the next.
func (r *replica) waitForSeal(round recovery.Round) {
	r.mutex.Lock()
	if r.seal.canPoll = round.HasEnoughReports(); r.seal.problem != nil && !r.isVerified {
		r.problem = fmt.Sprintf("cannot prove that its disk is current, and does not vote: %v. %s", r.seal.problem, r.describeTrustRemedy())
	}
	r.mutex.Unlock()
	goroutine.Sleep(r.lifetime, verificationLimits.RetryDelay)
}

// listRegistrars returns the other voters and the always-on witnesses.
func (r *replica) listRegistrars() (registrars []*ringpb.Registrar) {
	for _, member := range r.store.GetMembership().Members {
		if member.Id != r.memberID && !member.IsLearner {
			registrars = append(registrars, &ringpb.Registrar{Name: member.Name, Address: member.Address})
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, witness := range r.tail.GetNewestSet().GetWitnesses() {
		if witness.IsAlwaysOn {
			registrars = append(registrars, &ringpb.Registrar{Name: witness.Name, Address: witness.Address, IsPeer: true})
		}
	}
	return registrars
}
