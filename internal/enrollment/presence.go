package enrollment

import (
	"context"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
)

// The overlay does not know the peers without storage, so each keeps a short-lived record in the ring while it runs.
const (
	presencePrefix = "storageless/running/" // followed by the peer's name

	// PresenceLifetime is how long a peer that has vanished is still listed.
	PresenceLifetime        = 90 * time.Second
	presenceRenewalInterval = PresenceLifetime / 3
)

// Presence describes a peer without storage that has run within PresenceLifetime.
type Presence struct {
	Name, Address, Zone string
	PublicKey           []byte
	FormatLevel         uint32
	RenewalTime         time.Time
}

// ListRunningStoragelessPeers returns the peers in name order. It needs a ring majority.
func ListRunningStoragelessPeers(ctx context.Context, ring pointer.Ring) ([]Presence, error) {
	records, err := ring.ListRecords(ctx, presencePrefix, false)
	peers := make([]Presence, len(records))
	for index, record := range records {
		var message enrollmentpb.Presence
		if err := message.UnmarshalVT(record.Value); err != nil {
			return nil, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
		}
		peers[index] = Presence{strings.TrimPrefix(record.Key, presencePrefix), message.Address, message.Zone, message.PublicKey, message.FormatLevel, record.Time}
	}
	return peers, err
}

// AnnouncePresence lists this peer as running, for PresenceLifetime.
func (a *Agent) AnnouncePresence(ctx context.Context) error {
	value, _ := (&enrollmentpb.Presence{Address: a.transport.Address(), Zone: a.storageless.Zone, PublicKey: a.identity.Credentials.GetPublicKey(),
		FormatLevel: pki.MaxFormatLevel}).MarshalVT() // generated marshalers do not fail
	return a.writePresence(ctx, pointer.RecordWrite{Value: value, TimeToLive: PresenceLifetime})
}

// WithdrawPresence ends the listing at once.
func (a *Agent) WithdrawPresence(ctx context.Context) error {
	return a.writePresence(ctx, pointer.RecordWrite{Action: pointer.DeleteRecord})
}

func (a *Agent) writePresence(ctx context.Context, write pointer.RecordWrite) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	write.Key, write.ExpectedRevision = presencePrefix+a.identity.Credentials.Name, pointer.AnyRevision
	_, err := a.ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	return err
}

// RunPresenceRenewals repeats AnnouncePresence, whose last result was err, until ctx ends.
func (a *Agent) RunPresenceRenewals(ctx context.Context, err error) {
	for ; ; err = a.AnnouncePresence(ctx) {
		interval := presenceRenewalInterval
		if err != nil {
			interval = checkInRetryInterval
		}
		if !goroutine.Sleep(ctx, goroutine.AddJitter(interval)) {
			return
		}
	}
}
