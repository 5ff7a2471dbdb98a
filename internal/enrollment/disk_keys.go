package enrollment

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

// encryptionSettingKey is the ring record that exists once encryption is enabled. It is never disabled.
const encryptionSettingKey = "setting/encryption"

// EnableEncryption has every peer encrypt its disk from its next check-in on. Repeating it is harmless.
func EnableEncryption(ctx context.Context, ring pointer.Ring) error {
	if err := RequireFormatLevel(ctx, ring, FormatLevelEncryption); err != nil {
		return err
	}
	_, err := ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{
		{Key: encryptionSettingKey, Value: []byte(`{"format_version":1}`), ExpectedRevision: pointer.AnyRevision}}})
	return err
}

// ReadEncryptionSetting reports whether the ring has the record of EnableEncryption.
func ReadEncryptionSetting(ctx context.Context, ring pointer.Ring) (isEnabled bool, err error) {
	records, err := ring.ReadRecords(ctx, []string{encryptionSettingKey})
	return err == nil && records[0].Revision != 0, err
}

// refreshEncryptionSetting learns the setting, or commits it again if a restore or recovery of the ring has lost it.
func (s *Server) refreshEncryptionSetting(ctx context.Context) {
	identity := s.config.Identity
	if s.isEncryptionRecorded || identity.Credentials.GetFormatLevel() < FormatLevelEncryption {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var err error
	if s.isEncryptionRecorded, err = ReadEncryptionSetting(ctx, s.config.Ring); s.isEncryptionRecorded {
		identity.RequireEncryption()
	} else if err == nil && identity.Credentials.IsEncryptionRequired() {
		err = EnableEncryption(ctx, s.config.Ring)
	}
	if err != nil {
		identity.Logger.Debug("cannot read or restore the encryption setting yet", "error", err)
	}
}

// handleGetDiskKey needs no majority. The connection's handshake has checked the revocations that this member knows.
func (s *Server) handleGetDiskKey(ctx context.Context, caller *rpc.Caller, request *enrollmentpb.DiskKeyRequest) (*enrollmentpb.DiskKeyResponse, error) {
	node := Node{Name: caller.Name, Role: rpc.RolePeer, PublicKey: caller.Certificate.PublicKey.(ed25519.PublicKey)}
	if isRevokedInRing(ctx, s.config.Ring, node) || s.config.Identity.Credentials.CheckRevocation(caller.Certificate) != nil {
		return nil, errkind.AccessDenied.Errorf("peer %q has been revoked", caller.Name)
	}
	wrapper := encryption.NewWrapper(s.config.Authority.Key)
	if len(request.WrappedKey) == 0 {
		secret, wrapped := wrapper.GenerateSecret(node.Name)
		return &enrollmentpb.DiskKeyResponse{Key: secret[:], WrappedKey: wrapped}, nil
	}
	secret, err := wrapper.UnwrapSecret(node.Name, request.WrappedKey)
	if err != nil {
		return nil, err
	}
	s.config.Identity.Logger.Info("unwrapped the disk key of a peer", "name", caller.Name)
	return &enrollmentpb.DiskKeyResponse{Key: secret[:], WrappedKey: request.WrappedKey}, nil
}

// isRevokedInRing finds a revocation that this member has yet to learn, as after its start. It reports false unless the
// ring answers within callTimeout.
func isRevokedInRing(ctx context.Context, ring pointer.Ring, node Node) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	records, err := ring.ReadRecords(ctx, []string{getRevocationKey(node.PublicKey), revokedNamePrefix + node.Name, enrolledPrefix + node.Name, storagelessPrefix + node.Name})
	if err != nil {
		return false
	}
	return records[0].Revision != 0 || records[1].Revision > ring.GetRestoredIndex() && !isRecordOf(records[2], node) && !isRecordOf(records[3], node)
}

// FetchDiskKey is encryption.FetchFunc. It asks the members at addresses in random order.
func FetchDiskKey(ctx context.Context, transport rpc.Transport, addresses []string, wrapped []byte) (encryption.Secret, []byte, error) {
	failures := make([]error, len(addresses))
	for _, index := range rand.Perm(len(addresses)) {
		var response enrollmentpb.DiskKeyResponse
		callContext, cancel := context.WithTimeout(ctx, 2*callTimeout)
		failures[index] = transport.Call(callContext, addresses[index], getDiskKeyMethod, &enrollmentpb.DiskKeyRequest{WrappedKey: wrapped}, &response)
		cancel()
		if failures[index] == nil && len(response.Key) == len(encryption.Secret{}) {
			return encryption.Secret(response.Key), response.WrappedKey, nil
		}
	}
	failures = slices.CompactFunc(failures, func(a, b error) bool { return fmt.Sprint(a) == fmt.Sprint(b) })
	return encryption.Secret{}, nil, errkind.Unavailable.Errorf("no ring member has supplied it: %w", errors.Join(failures...))
}
