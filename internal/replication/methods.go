package replication

import (
	"bytes"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	searchTopic     = "replication.search"
	statusTopic     = "replication.status"
	acceptLossTopic = "replication.acceptLoss"

	hashSize = len(id.Hash{})

	// maxHashesPerRequest limits the hashes of a confirmation or a search.
	maxHashesPerRequest = 4096
)

var (
	storeMethod   = &rpc.Method{ID: 300, Name: "replication.Store", Callers: rpc.RolePeer, MaxRequestSize: 8 << 20, Bulk: true}
	fetchMethod   = &rpc.Method{ID: 301, Name: "replication.Fetch", Callers: rpc.RolePeer, Bulk: true}
	confirmMethod = &rpc.Method{ID: 302, Name: "replication.Confirm", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	createMethod  = &rpc.Method{ID: 303, Name: "replication.Create", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	getLoadMethod = &rpc.Method{ID: 304, Name: "replication.GetLoad", Callers: rpc.RolePeer}
	assignMethod  = &rpc.Method{ID: 305, Name: "replication.Assign", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	surveyMethod  = &rpc.Method{ID: 306, Name: "replication.Survey", Callers: rpc.RolePeer, MaxRequestSize: 512 << 10}
	listMethod    = &rpc.Method{ID: 307, Name: "replication.List", Callers: rpc.RolePeer}
	donateMethod  = &rpc.Method{ID: 308, Name: "replication.Donate", Callers: rpc.RolePeer}
)

func (s *Service) registerHandlers() {
	rpc.Handle(s.config.Transport, storeMethod, s.handleStore)
	rpc.Handle(s.config.Transport, fetchMethod, s.handleFetch)
	rpc.Handle(s.config.Transport, confirmMethod, s.handleConfirm)
	rpc.Handle(s.config.Transport, createMethod, s.handleCreate)
	rpc.Handle(s.config.Transport, getLoadMethod, s.handleGetLoad)
	rpc.Handle(s.config.Transport, assignMethod, s.handleAssign)
	rpc.Handle(s.config.Transport, surveyMethod, s.handleSurvey)
	rpc.Handle(s.config.Transport, listMethod, s.handleList)
	rpc.Handle(s.config.Transport, donateMethod, s.handleDonate)
	s.config.Overlay.HandleMulticast(searchTopic, s.handleSearch)
	s.config.Overlay.HandleMulticast(statusTopic, s.handleStatus)
	s.config.Overlay.HandleMulticast(acceptLossTopic, s.handleAcceptLoss)
}

// checkTarget refuses a request that is meant for an earlier node at this address.
func (s *Service) checkTarget(target []byte) error {
	if !bytes.Equal(target, s.self.ID[:]) {
		return errkind.Unavailable.Errorf("the request is for node %x, but %s is node %s", target, s.self.Address, s.self.ID)
	}
	return nil
}

func encodeHashes(hashes []id.Hash) []byte {
	encoded := make([]byte, 0, len(hashes)*hashSize)
	for index := range hashes {
		encoded = append(encoded, hashes[index][:]...)
	}
	return encoded
}

func decodeHashes(encoded []byte) ([]id.Hash, error) {
	if len(encoded)%hashSize != 0 {
		return nil, errkind.Invalid.Errorf("hash list has %d bytes, expected a multiple of %d", len(encoded), hashSize)
	}
	hashes := make([]id.Hash, len(encoded)/hashSize)
	for index := range hashes {
		hashes[index] = id.Hash(encoded[index*hashSize:])
	}
	return hashes, nil
}

func encodeContact(c overlay.Contact) *replicationpb.Contact {
	return &replicationpb.Contact{Id: c.ID[:], Name: c.Name, Address: c.Address, Zone: c.Zone, Machine: c.Machine}
}

func (s *Service) decodePeer(contact *replicationpb.Contact) (*peer, error) {
	if len(contact.GetId()) != len(overlay.ID{}) {
		return nil, errkind.Invalid.Errorf("node ID has %d bytes, expected %d", len(contact.GetId()), len(overlay.ID{}))
	}
	return s.getPeer(overlay.Contact{
		ID: overlay.ID(contact.Id), Name: contact.Name, Address: contact.Address, Zone: contact.Zone, Machine: contact.Machine,
	}), nil
}

// decodeOptionalPeer returns nil for an absent or malformed contact.
func (s *Service) decodeOptionalPeer(contact *replicationpb.Contact) (decoded *peer) {
	if contact != nil {
		decoded, _ = s.decodePeer(contact)
	}
	return decoded
}
