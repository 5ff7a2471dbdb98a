package overlay

import (
	"math"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxBatchSize limits the keys or pointers of one request.
const maxBatchSize = 1024

var (
	probeMethod     = &rpc.Method{ID: 200, Name: "overlay.Probe", Callers: rpc.RolePeer, Inline: true, AlwaysDials: true}
	findRootMethod  = &rpc.Method{ID: 201, Name: "overlay.FindRoot", Callers: rpc.RolePeer}
	publishMethod   = &rpc.Method{ID: 202, Name: "overlay.Publish", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}
	locateMethod    = &rpc.Method{ID: 203, Name: "overlay.Locate", Callers: rpc.RolePeer}
	multicastMethod = &rpc.Method{ID: 204, Name: "overlay.Multicast", Callers: rpc.RolePeer, MaxRequestSize: 2 * MaxMulticastPayloadSize}
	leaveMethod     = &rpc.Method{ID: 205, Name: "overlay.Leave", Callers: rpc.RolePeer}
	relayMethod     = &rpc.Method{ID: 206, Name: "overlay.Relay", Callers: rpc.RolePeer, MaxRequestSize: 2 * maxRelayedRequestSize}
	callLeafMethod  = &rpc.Method{ID: 207, Name: "overlay.CallLeaf", Callers: rpc.RolePeer, MaxRequestSize: 2 * MaxMulticastPayloadSize}
)

// member is one run of a node, and is immutable. The session is random and not zero. It tells a restarted node,
// which has lost its table and pointers, from its previous run without comparing clocks.
type member struct {
	Contact
	session uint64
}

func (m *member) encode() *overlaypb.Member {
	return &overlaypb.Member{Id: m.ID[:], Name: m.Name, Address: m.Address, Zone: m.Zone, Machine: m.Machine, Session: m.session}
}

func decodeMember(message *overlaypb.Member) (*member, error) {
	nodeID, err := decodeID(message.GetId())
	if err != nil {
		return nil, err
	}
	if message.Address == "" || message.Session == 0 {
		return nil, errkind.Invalid.Errorf("overlay member %s has address %q and session %d, expected both to be set", nodeID, message.Address, message.Session)
	}
	return &member{Contact{nodeID, message.Name, message.Address, message.Zone, message.Machine}, message.Session}, nil
}

func decodeID(data []byte) (ID, error) {
	if len(data) != len(ID{}) {
		return ID{}, errkind.Invalid.Errorf("overlay ID has %d bytes, expected %d", len(data), len(ID{}))
	}
	return ID(data), nil
}

func encodeID(value ID) []byte { return value[:] }

// encodePointers sends each expiry as a remaining lifetime, so that nodes need not agree on the time.
func encodePointers(pointers []pointer) *overlaypb.PointerSet {
	set := &overlaypb.PointerSet{Pointers: make([]*overlaypb.Pointer, len(pointers))}
	publisherIndexes := map[uint64]uint32{}
	now := time.Now()
	for index := range pointers {
		source := &pointers[index]
		publisherIndex, isListed := publisherIndexes[source.publisher.session]
		if !isListed {
			publisherIndex = uint32(len(set.Publishers))
			publisherIndexes[source.publisher.session] = publisherIndex
			set.Publishers = append(set.Publishers, source.publisher.encode())
		}
		set.Pointers[index] = &overlaypb.Pointer{
			Key: source.key[:], PublisherIndex: publisherIndex, Sequence: source.sequence, Value: uint32(source.value),
			IsWithdrawn: source.isWithdrawn, Salt: uint32(source.salt),
			LifetimeMilliseconds: uint32(min(max(source.expiry.Sub(now).Milliseconds(), 0), math.MaxUint32)),
		}
	}
	return set
}

func decodePointers(set *overlaypb.PointerSet) ([]pointer, error) {
	publishers, err := decodeSlice(set.GetPublishers(), decodeMember)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	return decodeSlice(set.GetPointers(), func(message *overlaypb.Pointer) (pointer, error) {
		key, err := decodeID(message.Key)
		if err != nil {
			return pointer{}, err
		}
		if message.PublisherIndex >= uint32(len(publishers)) || message.Salt >= saltCount || message.Value > math.MaxUint8 {
			return pointer{}, errkind.Invalid.Errorf("location pointer for key %s is out of range: publisher index %d of %d, salt %d, value %d",
				key, message.PublisherIndex, len(publishers), message.Salt, message.Value)
		}
		return pointer{
			key: key, publisher: publishers[message.PublisherIndex], sequence: message.Sequence, value: byte(message.Value),
			isWithdrawn: message.IsWithdrawn, salt: uint8(message.Salt),
			expiry: now.Add(time.Duration(message.LifetimeMilliseconds) * time.Millisecond),
		}, nil
	})
}
