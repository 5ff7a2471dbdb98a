package enrollment

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	maxSeedCount   = 16
	maxLoggedNames = 20

	// bootstrapInterval separates two permissions to form a new overlay, so that peers that start together join the
	// first one's overlay instead of forming many.
	bootstrapInterval = 5 * time.Second

	registrationTimeout = 10 * time.Second
)

// ServerConfig holds the parts of a ring member that a Server uses.
type ServerConfig struct {
	Identity       *Identity
	Authority      *pki.Authority
	Ring           pointer.Ring
	Transport      rpc.Transport
	GetRingMembers func(context.Context) ([]RingMember, error)
	Settings       ClusterSettings
	Gate           *LevelGate
}

// Server answers enrollments and check-ins on a ring member.
type Server struct {
	config ServerConfig
	// registeredKeys maps public keys, as strings, to the format level that the ring has recorded or is about to.
	// For a peer without storage it has the recorded expiry instead, in Unix seconds.
	registeredKeys sync.Map
	// peerAddresses maps public keys to the address of their last check-in.
	peerAddresses sync.Map
	// storagelessCallers has a storagelessCaller for each key of peerAddresses that is of a peer without storage.
	storagelessCallers sync.Map
	// outdatedNodeCount is the number of nodes that held the format level back at the last check of Run.
	outdatedNodeCount int
	// isEncryptionRecorded is set once Run has seen the setting in the ring.
	isEncryptionRecorded bool

	mu struct {
		sync.Mutex
		seedAddresses []string // of the peers that checked in last, newest first
		bootstrapTime time.Time
		refreshTime   time.Time
	}
}

// NewServer registers the handlers on registry. The caller runs Run.
func NewServer(registry rpc.Registry, config ServerConfig) *Server {
	s := &Server{config: config}
	for _, method := range []*rpc.Method{enrollMethod, enrollStoragelessMethod} {
		rpc.Handle(registry, method, func(ctx context.Context, caller *rpc.Caller, request *enrollmentpb.EnrollRequest) (*enrollmentpb.EnrollResponse, error) {
			return s.enrollNode(ctx, caller, request, method == enrollStoragelessMethod)
		})
	}
	rpc.Handle(registry, checkInMethod, s.handleCheckIn)
	rpc.Handle(registry, getDiskKeyMethod, s.handleGetDiskKey)
	return s
}

// Run keeps the member's revocations, its own certificate and the format level current until ctx ends.
func (s *Server) Run(ctx context.Context) {
	credentials := s.config.Identity.Credentials
	for levelInterval := firstLevelInterval; ; {
		// Renewal comes first, because a member with an expired certificate cannot reach the ring.
		s.config.Identity.update(nil, s.renewIfDue(credentials.GetCertificate().Leaf, rpc.RoleRing))
		if s.refreshRevocations(ctx) == nil {
			s.ensureRegistered(ctx, credentials.GetCertificate().Leaf, rpc.RoleRing, pki.MaxFormatLevel)
			s.refreshFormatLevel(ctx)
			s.refreshEncryptionSetting(ctx)
		}
		s.forgetDepartedCallers()
		interval := refreshInterval
		if credentials.GetFormatLevel() < pki.MaxFormatLevel && levelInterval < interval {
			interval, levelInterval = levelInterval, 2*levelInterval
		}
		if !goroutine.Sleep(ctx, interval) {
			return
		}
	}
}

func (s *Server) refreshRevocations(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxRevocationAge)
	defer cancel()
	startTime := time.Now()
	nodes, err := ListNodes(ctx, s.config.Ring, true)
	if err != nil {
		return err
	}
	keys := make([][]byte, len(nodes))
	for index, node := range nodes {
		keys[index] = node.PublicKey
	}
	s.config.Identity.update(keys, nil)
	if err := repeatRevocations(ctx, s.config.Ring, s.config.Identity.Credentials.ListRevokedKeys(), keys); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.refreshTime = startTime
	return nil
}

func (s *Server) refreshFormatLevel(ctx context.Context) {
	identity := s.config.Identity
	if identity.Credentials.GetFormatLevel() == pki.MaxFormatLevel {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	level, outdatedNames, err := raiseClusterLevel(ctx, s.config.Ring)
	if err != nil {
		identity.Logger.Debug("cannot raise the format level yet", "error", err)
		return
	}
	identity.raiseFormatLevel(level)
	if count := len(outdatedNames); count != s.outdatedNodeCount && count > 0 {
		identity.Logger.Info("the format level rises once these nodes are upgraded or revoked", "count", count, "names", outdatedNames[:min(count, maxLoggedNames)])
	}
	s.outdatedNodeCount = len(outdatedNames)
}

// renewIfDue returns nil unless certificate is due for renewal.
func (s *Server) renewIfDue(certificate *x509.Certificate, role rpc.Role) []byte {
	if time.Until(certificate.NotAfter) > RenewalThreshold {
		return nil
	}
	renewed, err := s.config.Authority.IssueCertificate(certificate.Subject.CommonName, role,
		certificate.PublicKey.(ed25519.PublicKey), time.Now().Add(pki.CertificateLifetime))
	if err != nil {
		s.config.Identity.Logger.Error("cannot renew a certificate", "name", certificate.Subject.CommonName, "error", err)
	}
	return renewed
}

// ensureRegistered records a node that has a certificate without a record, so that it can be revoked by name: a
// initial node, or one that enrolled after the backup from which the ring was restored. It also records a change
// of the node's format level.
func (s *Server) ensureRegistered(ctx context.Context, certificate *x509.Certificate, role rpc.Role, formatLevel uint32) {
	publicKey := certificate.PublicKey.(ed25519.PublicKey)
	if previous, _ := s.registeredKeys.Swap(string(publicKey), formatLevel); previous == formatLevel {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), registrationTimeout)
		defer cancel()
		if err := registerNode(ctx, s.config.Ring, Node{Name: certificate.Subject.CommonName, Role: role, PublicKey: publicKey, FormatLevel: formatLevel}, false); err != nil {
			s.registeredKeys.Delete(string(publicKey))
			s.config.Identity.Logger.Debug("cannot record a node yet", "name", certificate.Subject.CommonName, "error", err)
		}
	}()
}

func (s *Server) enrollNode(ctx context.Context, caller *rpc.Caller, request *enrollmentpb.EnrollRequest, isStorageless bool) (*enrollmentpb.EnrollResponse, error) {
	response := &enrollmentpb.EnrollResponse{BucketBits: uint32(s.config.Settings.BucketBits), AllowSameMachine: s.config.Settings.AllowSameMachine}
	role := rpc.RolePeer
	if caller.Role == rpc.RoleRingToken {
		role, response.AuthorityKeySeed = rpc.RoleRing, s.config.Authority.Key.Seed()
	}
	node := Node{Name: request.Name, Role: role, PublicKey: request.PublicKey, FormatLevel: max(request.FormatLevel, 1)}
	response.IsEncryptionRequired = s.config.Identity.Credentials.IsEncryptionRequired()
	response.FormatLevel = s.config.Identity.Credentials.GetFormatLevel()
	err := checkNodeLevel(node.Name, node.FormatLevel, response.FormatLevel)
	if err != nil {
		return nil, err
	}
	switch {
	case isStorageless:
		if err = CheckStoragelessLevel(response.FormatLevel); err == nil {
			node.Expiry = getStoragelessExpiry(decodeLifetime(request.LifetimeSeconds))
			response.Certificate, err = s.config.Authority.IssueStoragelessCertificate(request.Name, request.PublicKey, node.Expiry)
		}
	case pki.ForbidsStorage(caller.Certificate):
		err = errkind.AccessDenied.Errorf("the token enrolls only peers without storage")
	default:
		response.Certificate, err = s.config.Authority.IssueCertificate(request.Name, role, request.PublicKey, time.Now().Add(pki.CertificateLifetime))
	}
	if err != nil {
		return nil, err
	}
	if err := registerNode(ctx, s.config.Ring, node, true); err != nil {
		return nil, err
	}
	members, err := s.config.GetRingMembers(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		response.RingMembers = append(response.RingMembers, &enrollmentpb.RingMember{Name: member.Name, Address: member.Address})
	}
	s.config.Identity.Logger.Info("enrolled a node", "name", request.Name, "role", role.String(), "token", caller.Name)
	return response, nil
}

func (s *Server) handleCheckIn(ctx context.Context, caller *rpc.Caller, request *enrollmentpb.CheckInRequest) (*enrollmentpb.CheckInResponse, error) {
	if err := s.recordCaller(caller, request); err != nil {
		return nil, err
	}
	nodeLevel, clusterLevel := max(request.FormatLevel, 1), s.config.Identity.Credentials.GetFormatLevel()
	err := checkNodeLevel(caller.Name, nodeLevel, clusterLevel)
	if s.config.Gate.recordCheckIn(caller.Name, err); err != nil {
		return nil, err
	}
	if err := s.checkNotCloned(ctx, caller, request); err != nil {
		return nil, err
	}
	response := &enrollmentpb.CheckInResponse{FormatLevel: clusterLevel, BucketBits: uint32(s.config.Settings.BucketBits)}
	if clusterLevel >= FormatLevelEncryption {
		if request.IsEncryptionRequired {
			s.config.Identity.RequireEncryption()
		}
		response.IsEncryptionRequired = s.config.Identity.Credentials.IsEncryptionRequired()
	}
	if request.IsStorageless {
		response.RenewedCertificate = s.extendStorageless(ctx, *caller.Certificate, request)
	} else {
		s.ensureRegistered(ctx, caller.Certificate, rpc.RolePeer, nodeLevel)
		response.RenewedCertificate = s.renewIfDue(caller.Certificate, rpc.RolePeer)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	response.IsCurrent = time.Since(s.mu.refreshTime) < maxRevocationAge
	response.RevokedKeys = s.config.Identity.Credentials.ListRevokedKeys()
	if request.IsRequestingBootstrap && !request.IsStorageless && time.Since(s.mu.bootstrapTime) > bootstrapInterval {
		response.MayBootstrap, s.mu.bootstrapTime = true, time.Now()
	}
	seeds := slices.DeleteFunc(s.mu.seedAddresses, func(address string) bool { return address == request.Address })
	response.SeedAddresses = slices.Clone(seeds)
	if request.IsInOverlay && !request.IsStorageless || response.MayBootstrap {
		seeds = slices.Insert(seeds[:min(len(seeds), maxSeedCount-1)], 0, request.Address)
	}
	s.mu.seedAddresses = seeds
	return response, nil
}
