package enrollment

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Result is what a new node needs from its cluster.
type Result struct {
	Credentials *pki.Credentials
	Authority   *pki.Authority // nil for a peer
	RingMembers []RingMember
	Settings    ClusterSettings
}

// Enroll asks the token's ring members in turn to certify key under name. Repeating it with the same key is harmless.
// storageless is nil unless the node is a peer without storage.
func Enroll(ctx context.Context, token *pki.Token, name string, key ed25519.PrivateKey, storageless *StoragelessSettings) (*Result, error) {
	request := &enrollmentpb.EnrollRequest{Name: name, PublicKey: pki.GetPublicKey(key), FormatLevel: pki.MaxFormatLevel}
	method, addresses := enrollMethod, slices.Clone(token.RingAddresses)
	if storageless != nil {
		method, request.LifetimeSeconds = enrollStoragelessMethod, uint32(storageless.Lifetime.Seconds())
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] }) // They arrive by hundreds.
	}
	endpoint, err := rpc.Listen(rpc.Config{Credentials: token.Credentials})
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	var failures error
	for _, address := range addresses {
		var response enrollmentpb.EnrollResponse
		callContext, cancel := context.WithTimeout(ctx, registrationTimeout)
		err := endpoint.Call(callContext, address, method, request, &response)
		cancel()
		switch errkind.Of(err) {
		case errkind.None:
			return decodeResult(&response, token.Credentials.GetAuthorityKey(), key)
		case errkind.Unavailable, errkind.OutcomeUnknown, errkind.Overloaded:
			failures = errors.Join(failures, err)
		default:
			return nil, err
		}
	}
	// The members' clocks decide, so the local clock only explains a refusal.
	if expiry := token.Credentials.GetExpiry(); time.Now().After(expiry) {
		return nil, errkind.AccessDenied.Errorf("the token expired at %s: create another with `pumalo ring token`", expiry.Format(time.RFC3339))
	}
	if storageless != nil {
		return nil, errkind.Unavailable.Errorf("no ring member completed the enrollment, which needs members of format level %d:\n%w", FormatLevelStoragelessPeers, failures)
	}
	return nil, errkind.Unavailable.Errorf("no ring member completed the enrollment:\n%w", failures)
}

func decodeResult(response *enrollmentpb.EnrollResponse, authorityKey ed25519.PublicKey, key ed25519.PrivateKey) (*Result, error) {
	credentials, err := pki.NewCredentials(authorityKey, key, response.Certificate)
	if err != nil {
		return nil, err
	}
	credentials.RaiseFormatLevel(response.FormatLevel)
	if response.IsEncryptionRequired {
		credentials.RequireEncryption()
	}
	result := &Result{Credentials: credentials, Settings: ClusterSettings{BucketBits: int(response.BucketBits), AllowSameMachine: response.AllowSameMachine}}
	if len(response.AuthorityKeySeed) == ed25519.SeedSize {
		result.Authority = &pki.Authority{Key: ed25519.NewKeyFromSeed(response.AuthorityKeySeed)}
	}
	for _, member := range response.RingMembers {
		result.RingMembers = append(result.RingMembers, RingMember{Name: member.Name, Address: member.Address})
	}
	return result, nil
}
