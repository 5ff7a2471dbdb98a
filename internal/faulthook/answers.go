package faulthook

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/profile/profilepb"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Event names something that the hook has done to an answer, or seen in it.
type Event string

// The events.
const (
	CorruptSliceFromHolder Event = "corrupt slice from a holder"
	CorruptBlockFromHolder Event = "corrupt block from a holder"
	CorruptSliceFromReader Event = "corrupt slice from a reader"
	CorruptBlockFromReader Event = "corrupt block from a reader"
	AnswerFromReader       Event = "answer from a reader"
	DeclinedAsHot          Event = "declined as hot"
	ServedProfile          Event = "served profile"
	WrongProfile           Event = "wrong profile"
)

// Events lists every Event.
var Events = []Event{CorruptSliceFromHolder, CorruptBlockFromHolder, CorruptSliceFromReader, CorruptBlockFromReader,
	AnswerFromReader, DeclinedAsHot, ServedProfile, WrongProfile}

// Under Settings.HasUnreliableHints, one in unreliableInterval answers is altered.
const unreliableInterval = 3

func getEventPath(dataDirectory string, event Event) string {
	return dataDirectory + "-" + string(event)
}

// ReadEvent returns how often the node with dataDirectory has had event, in all its processes, and when it last did.
func ReadEvent(dataDirectory string, event Event) (count int64, lastTime time.Time) {
	info, err := os.Stat(getEventPath(dataDirectory, event))
	if err != nil {
		return 0, time.Time{}
	}
	return info.Size(), info.ModTime()
}

func (h *Hook) recordEvent(event Event) {
	if file, err := os.OpenFile(getEventPath(h.dataDirectory, event), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = file.WriteString(".")
		_ = file.Close()
	}
}

// WrapTransport returns a transport whose handlers' answers are altered as the Settings say.
func (h *Hook) WrapTransport(transport rpc.Transport) rpc.Transport {
	return &faultyTransport{transport, h}
}

type faultyTransport struct {
	rpc.Transport
	hook *Hook
}

func (t *faultyTransport) Register(method *rpc.Method, handler rpc.Handler) {
	t.Transport.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		response, err := handler(ctx, caller, request)
		settings := t.hook.settings.Load()
		if err != nil || !settings.HasUnreliableHints && !settings.CorruptsBlocks {
			return response, err
		}
		switch response := response.(type) {
		case *replicationpb.FetchResponse:
			var fetch replicationpb.FetchRequest
			err = fetch.UnmarshalVT(request)
			for _, result := range response.Results {
				t.hook.alterFetchResult(settings, replicationpb.FetchMode(fetch.Mode), len(response.Readers) > 0, result)
			}
		case *profilepb.ExchangeResponse:
			t.hook.alterProfile(settings, response.Accesses)
		}
		return response, err
	})
}

func (h *Hook) alterFetchResult(settings *Settings, mode replicationpb.FetchMode, namesReaders bool, result *replicationpb.FetchResult) {
	if len(result.Data) == 0 {
		return
	}
	sliceEvent, blockEvent := CorruptSliceFromHolder, CorruptBlockFromHolder
	if mode == replicationpb.ModeNeighbor {
		h.recordEvent(AnswerFromReader)
		sliceEvent, blockEvent = CorruptSliceFromReader, CorruptBlockFromReader
	}
	switch isUnreliable := settings.HasUnreliableHints && rand.N(unreliableInterval) == 0; {
	case isUnreliable && mode == replicationpb.ModeSeed && namesReaders: // A small cluster has too few readers for a hot block.
		h.recordEvent(DeclinedAsHot)
		result.IsFound, result.IsDeclined, result.Data, result.Proof = false, true, nil, nil
	case !settings.CorruptsBlocks && (!isUnreliable || mode != replicationpb.ModeNeighbor):
	case len(result.Proof) == 0:
		h.recordEvent(blockEvent)
		result.Data = corruptBytes(result.Data)
	case rand.N(4) == 0:
		h.recordEvent(sliceEvent)
		result.Proof = corruptBytes(result.Proof)
	default:
		h.recordEvent(sliceEvent)
		result.Data = corruptBytes(result.Data)
	}
}

// corruptBytes returns a copy of data with one flipped bit, or without its last byte.
func corruptBytes(data []byte) []byte {
	if rand.N(8) == 0 {
		return data[:len(data)-1]
	}
	data = slices.Clone(data)
	data[rand.N(len(data))] ^= 1 << rand.N(8)
	return data
}

// alterProfile gives each name the identity and ranges of another, so that existing names are missing and the reverse.
func (h *Hook) alterProfile(settings *Settings, accesses []*profilepb.Access) {
	if len(accesses) == 0 {
		return
	}
	if h.recordEvent(ServedProfile); !settings.HasUnreliableHints || rand.N(unreliableInterval) != 0 {
		return
	}
	h.recordEvent(WrongProfile)
	rand.Shuffle(len(accesses), func(firstIndex, secondIndex int) {
		first, second := accesses[firstIndex], accesses[secondIndex]
		first.Identity, second.Identity = second.Identity, first.Identity
		first.IsDirectory, second.IsDirectory = second.IsDirectory, first.IsDirectory
		first.Ranges, second.Ranges = second.Ranges, first.Ranges
	})
}
