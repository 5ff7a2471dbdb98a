package seal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	fileHeader  = "PMSL\x01" // magic and format version
	callTimeout = 2 * time.Second
	// refreshInterval is how soon a running member notices that a registrar has lost its disk.
	refreshInterval = 10 * time.Second
	// peerLifetime is how long a peer stays a registrar after it has ceased to be a witness, unless a new one appears.
	// It covers a shutdown in which the peers stop first, one after another.
	peerLifetime = time.Hour
)

// Config identifies a member and its seal file.
type Config struct {
	ClusterID, MemberID uint64
	Transport           rpc.Transport
	FS                  vfs.FS
	Path                string
}

// Keeper is the part of one run of a member. It is not safe for concurrent use.
type Keeper struct {
	Config
	runValue   uint64
	pending    *ringpb.Seal // nil unless this run has yet to spend one
	registrars map[string]*registrar
}

type registrar struct {
	*ringpb.Registrar // with the value that it was last known to have
	listedTime        time.Time
	swapTime          time.Time // when it last had runValue on its disk, or zero
	hasMismatched     bool      // it had a value that is neither the pending seal's nor this run's
}

// Open reads the seal file. One that is damaged, or belongs to another member, counts as absent.
func Open(config Config) (*Keeper, error) {
	k := &Keeper{Config: config, runValue: rand.Uint64() | 1, registrars: map[string]*registrar{}}
	data, err := atomicfile.ReadFile(config.FS, config.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored := decodeFile(data); stored != nil && stored.ClusterId == config.ClusterID && stored.MemberId == config.MemberID {
		k.pending = stored
		for _, listed := range stored.Registrars {
			k.registrars[listed.Name] = &registrar{Registrar: listed, listedTime: time.Now()}
		}
	}
	return k, nil
}

func encodeFile(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(fileHeader), crc32.ChecksumIEEE(body)), body...)
}

func decodeFile(data []byte) *ringpb.Seal {
	stored, body := &ringpb.Seal{}, data[min(len(data), len(fileHeader)+crc32.Size):]
	if !bytes.Equal(data, encodeFile(body)) || stored.UnmarshalVT(body) != nil {
		return nil
	}
	return stored
}

// GetPending returns the seal that this run must spend before it promises anything, or nil.
func (k *Keeper) GetPending() *ringpb.Seal { return k.pending }

// Spend makes one attempt to spend the pending seal, and reports whether it has a proof. Unless hasOtherProof, it changes
// no register before a proving quorum has answered, so a member that is started alone keeps its seal.
func (k *Keeper) Spend(ctx context.Context, hasOtherProof bool) (isProved bool, err error) {
	listed := k.pending.Registrars
	all := countRegistrars(listed, func(*ringpb.Registrar) bool { return true })
	provesSeal := func(values map[string]uint64) bool {
		return countRegistrars(listed, func(r *ringpb.Registrar) bool {
			_, hasAnswered := values[r.Name]
			return hasAnswered && !k.registrars[r.Name].hasMismatched
		}).isProvingQuorum(all)
	}
	isSufficient := func(values map[string]uint64) bool {
		return provesSeal(values) || hasOtherProof && countRegistrars(listed, func(r *ringpb.Registrar) bool {
			_, hasAnswered := values[r.Name]
			return hasAnswered
		}).isBlockingQuorum(all)
	}
	values := k.readRegisters(ctx, slices.Collect(maps.Keys(k.registrars)), func(values map[string]uint64) bool {
		for name, value := range values {
			r := k.registrars[name]
			isSealed := value != 0 && value == r.Value || value == k.pending.RunValue
			r.hasMismatched = r.hasMismatched || !isSealed && value != k.runValue
		}
		return isSufficient(values)
	})
	if isSufficient(values) {
		if values = k.swapRegisters(ctx, values, isSufficient); isSufficient(values) {
			return provesSeal(values), k.removePending()
		}
	}
	absentNames := slices.DeleteFunc(slices.Sorted(maps.Keys(k.registrars)), func(name string) bool {
		_, hasAnswered := values[name]
		return hasAnswered
	})
	return false, errkind.Unavailable.Errorf("too few members and always-on peers confirm its orderly stop; no answer from %v", absentNames)
}

// removePending spares the run that follows a crash from spending the seal again.
func (k *Keeper) removePending() error {
	if err := k.FS.Remove(k.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.SyncDirectory(k.FS, k.FS.PathDir(k.Path)); err != nil {
		return err
	}
	k.pending = nil
	return nil
}

// Register makes current the registrars of the next seal, and stores this run's value on them. No seal may be pending.
func (k *Keeper) Register(ctx context.Context, current []*ringpb.Registrar) {
	now, hasPeer := time.Now(), slices.ContainsFunc(current, (*ringpb.Registrar).GetIsPeer)
	hasNewPeer := false
	for _, listed := range current {
		if k.registrars[listed.Name] == nil {
			k.registrars[listed.Name], hasNewPeer = &registrar{Registrar: listed}, hasNewPeer || listed.IsPeer
		}
		r := k.registrars[listed.Name]
		r.Address, r.listedTime = listed.Address, now
	}
	var dueNames []string
	for _, r := range k.listRegistrars() {
		mayBeStopping := r.IsPeer && !hasNewPeer && (!hasPeer || now.Sub(r.listedTime) <= peerLifetime)
		if !mayBeStopping && !containsName(current, r.Name) {
			delete(k.registrars, r.Name)
		} else if now.Sub(r.swapTime) >= refreshInterval {
			dueNames = append(dueNames, r.Name)
		}
	}
	isNeverSufficient := func(map[string]uint64) bool { return false }
	values := k.readRegisters(ctx, dueNames, isNeverSufficient)
	maps.DeleteFunc(values, func(name string, value uint64) bool {
		r := k.registrars[name]
		isCurrent := value == k.runValue && !r.swapTime.IsZero()
		if isCurrent {
			r.swapTime = now
		}
		return isCurrent
	})
	k.swapRegisters(ctx, values, isNeverSufficient)
}

func containsName(registrars []*ringpb.Registrar, name string) bool {
	return slices.ContainsFunc(registrars, func(r *ringpb.Registrar) bool { return r.Name == name })
}

func (k *Keeper) listRegistrars() []*registrar {
	return slices.SortedFunc(maps.Values(k.registrars), func(first, second *registrar) int { return strings.Compare(first.Name, second.Name) })
}

// Write stores the seal of a run that will promise nothing beyond mark. It stores none that could not be proved.
func (k *Keeper) Write(mark []byte) error {
	next := &ringpb.Seal{ClusterId: k.ClusterID, MemberId: k.MemberID, Mark: mark, RunValue: k.runValue}
	for _, r := range k.listRegistrars() {
		next.Registrars = append(next.Registrars, r.Registrar)
	}
	if all := countRegistrars(next.Registrars, func(*ringpb.Registrar) bool { return true }); all.memberCount == 0 || all.peerCount == 0 {
		return nil
	}
	body, _ := next.MarshalVT() // cannot fail
	return atomicfile.ReplaceFile(k.FS, k.Path, encodeFile(body))
}

// readRegisters returns the values of the named registrars that answer, as soon as isSufficient accepts them.
func (k *Keeper) readRegisters(ctx context.Context, names []string, isSufficient func(map[string]uint64) bool) map[string]uint64 {
	requests := map[string]*ringpb.RegisterSwap{}
	for _, name := range names {
		requests[name] = &ringpb.RegisterSwap{}
	}
	return k.callRegistrars(ctx, requests, isSufficient)
}

// swapRegisters replaces the given values with this run's, and returns the registers that have it on their disks.
func (k *Keeper) swapRegisters(
	ctx context.Context, expected map[string]uint64, isSufficient func(map[string]uint64) bool,
) map[string]uint64 {
	requests := map[string]*ringpb.RegisterSwap{}
	for name, value := range expected {
		requests[name] = &ringpb.RegisterSwap{ExpectedValue: value, NewValue: k.runValue}
	}
	swapped := k.callRegistrars(ctx, requests, isSufficient)
	for name := range swapped {
		k.registrars[name].Value, k.registrars[name].swapTime = k.runValue, time.Now()
	}
	return swapped
}

func (k *Keeper) callRegistrars(
	ctx context.Context, requests map[string]*ringpb.RegisterSwap, isSufficient func(map[string]uint64) bool,
) (values map[string]uint64) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses := make(chan *ringpb.Registrar, len(requests))
	for name, request := range requests {
		request.Name, request.ClusterId, request.MemberId = name, k.ClusterID, k.MemberID
		address := k.registrars[name].Address
		go func() {
			response := &ringpb.Registrar{}
			err := k.Transport.Call(ctx, address, ringpb.MethodSwapRegister, request, response)
			if err != nil || request.NewValue != 0 && response.Value != request.ExpectedValue {
				responses <- nil
			} else {
				responses <- &ringpb.Registrar{Name: name, Value: response.Value}
			}
		}()
	}
	values = map[string]uint64{}
	for range requests {
		if response := <-responses; response != nil {
			if values[response.Name] = response.Value; isSufficient(values) {
				break
			}
		}
	}
	return values
}
