package enrollment

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A peer without storage is enrolled under storagelessPrefix, which nothing that counts holders lists. Its record expires
// just after its certificate, so the peer can be revoked for as long as it has access, and leaves nothing behind.
const (
	storagelessPrefix = "storageless/enrolled/" // followed by the peer's name

	// DefaultStoragelessLifetime is how long a peer without storage may be absent. It covers a long weekend.
	DefaultStoragelessLifetime = 96 * time.Hour
	// MaxStoragelessLifetime bounds the time for which the ring has the record of a departed peer.
	MaxStoragelessLifetime = 30 * 24 * time.Hour

	// A certificate is issued for a renewalDivisor-th more than the lifetime, and renewed once that part has passed.
	renewalDivisor = 4
	// expiryMargin allows for a difference between the members' clocks.
	expiryMargin = time.Minute
	// callerRetention is how long a member remembers a peer without storage after its last check-in.
	callerRetention = 10 * time.Minute
)

func decodeLifetime(seconds uint32) time.Duration {
	if seconds == 0 {
		return DefaultStoragelessLifetime
	}
	return min(time.Duration(seconds)*time.Second, MaxStoragelessLifetime)
}

func getStoragelessExpiry(lifetime time.Duration) time.Time {
	return time.Now().Add(lifetime + lifetime/renewalDivisor + time.Second).Truncate(time.Second)
}

// CheckStoragelessLevel fails unless a cluster at clusterLevel may have peers without storage.
func CheckStoragelessLevel(clusterLevel uint32) error {
	if clusterLevel < FormatLevelStoragelessPeers {
		return errkind.Unsupported.Errorf("a peer without storage needs format level %d, and the cluster is at level %d; `pumalo ring nodes` shows "+
			"the nodes to upgrade or revoke, after which the level rises by itself", FormatLevelStoragelessPeers, clusterLevel)
	}
	return nil
}

// planStoragelessWrites returns the writes that make own, the record of a peer without storage, last until node.Expiry.
func planStoragelessWrites(node Node, own pointer.Record) []pointer.RecordWrite {
	if recorded, err := decodeNode(own, false); err == nil && !recorded.Expiry.Before(node.Expiry) {
		return nil
	}
	return []pointer.RecordWrite{{Key: own.Key, ExpectedRevision: own.Revision, Value: encodeNode(node), TimeToLive: max(time.Until(node.Expiry), 0) + expiryMargin}}
}

// ListStoragelessNodes returns the enrolled peers without storage in name order. Only the running ones have a FormatLevel.
func ListStoragelessNodes(ctx context.Context, ring pointer.Ring) ([]Node, error) {
	nodes, err := listNodesWithPrefix(ctx, ring, storagelessPrefix, false)
	if err != nil {
		return nil, err
	}
	running, err := ListRunningStoragelessPeers(ctx, ring)
	levels := map[string]uint32{}
	for _, peer := range running {
		levels[peer.Name] = peer.FormatLevel
	}
	for index := range nodes {
		nodes[index].FormatLevel = levels[nodes[index].Name]
	}
	return nodes, err
}

type storagelessCaller struct {
	certificate *x509.Certificate
	checkInTime time.Time
}

// getNewestExpiry allows for a renewal after the handshake that presented certificate.
func getNewestExpiry(certificate *x509.Certificate, request *enrollmentpb.CheckInRequest) time.Time {
	return time.Unix(max(certificate.NotAfter.Unix(), request.ExpiryUnixSeconds), 0)
}

// extendStorageless makes the record of a peer without storage outlast its certificate, and then returns a renewed
// certificate if one is due. Without a ring majority it does neither.
func (s *Server) extendStorageless(ctx context.Context, certificate x509.Certificate, request *enrollmentpb.CheckInRequest) (renewed []byte) {
	lifetime := decodeLifetime(request.LifetimeSeconds)
	certificate.NotAfter = getNewestExpiry(&certificate, request)
	node := Node{Name: certificate.Subject.CommonName, Role: rpc.RolePeer, PublicKey: certificate.PublicKey.(ed25519.PublicKey), Expiry: certificate.NotAfter}
	var err error
	if !pki.ForbidsStorage(&certificate) { // The peer was enrolled with storage, and may return to that.
		if renewed = s.renewIfDue(&certificate, rpc.RolePeer); renewed != nil {
			node.Expiry = time.Now().Add(pki.CertificateLifetime).Truncate(time.Second)
		}
	} else if time.Until(node.Expiry) < lifetime+lifetime/renewalDivisor/2 {
		node.Expiry = getStoragelessExpiry(lifetime)
		renewed, err = s.config.Authority.IssueStoragelessCertificate(node.Name, node.PublicKey, node.Expiry)
	}
	if recorded, _ := s.registeredKeys.Load(string(node.PublicKey)); err == nil && recorded != node.Expiry.Unix() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
		defer cancel()
		err = registerNode(ctx, s.config.Ring, node, false)
	}
	if err != nil {
		s.config.Identity.Logger.Debug("cannot extend the enrollment of a peer without storage yet", "name", node.Name, "error", err)
		return nil
	}
	s.registeredKeys.Store(string(node.PublicKey), node.Expiry.Unix())
	return renewed
}

// forgetDepartedCallers keeps this member's memory from growing with every peer without storage that has ever run.
func (s *Server) forgetDepartedCallers() {
	for key, value := range s.storagelessCallers.Range {
		if caller := value.(storagelessCaller); time.Since(caller.checkInTime) > callerRetention && s.storagelessCallers.CompareAndDelete(key, value) {
			s.registeredKeys.Delete(string(caller.certificate.PublicKey.(ed25519.PublicKey)))
			s.peerAddresses.Delete(key)
			s.config.Gate.recordCheckIn(caller.certificate.Subject.CommonName, nil)
		}
	}
}

// recordCaller fails if caller's certificate forbids the storage that request states, or has expired on an open connection.
func (s *Server) recordCaller(caller *rpc.Caller, request *enrollmentpb.CheckInRequest) error {
	key := string(caller.Certificate.RawSubjectPublicKeyInfo)
	if request.IsStorageless {
		s.storagelessCallers.Store(key, storagelessCaller{caller.Certificate, time.Now()})
		if expiry := getNewestExpiry(caller.Certificate, request); time.Now().After(expiry) {
			return errkind.AccessDenied.Errorf("the certificate of peer %q expired at %s", caller.Name, expiry.Format(time.RFC3339))
		}
	} else if s.storagelessCallers.Delete(key); pki.ForbidsStorage(caller.Certificate) {
		return errkind.AccessDenied.Errorf("the certificate of peer %q allows no storage", caller.Name)
	}
	return nil
}
