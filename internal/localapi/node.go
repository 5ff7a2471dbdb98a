package localapi

import (
	"context"
	"encoding/json"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Node is the peer as a whole.
type Node interface {
	GetStatus(ctx context.Context) (*health.Report, error)
	Drain(ctx context.Context) error
	AcceptLoss(ctx context.Context) error
	GetStoredBytes() int64
	// CreateBuckets assigns a new cluster's buckets now, instead of at its first writes.
	CreateBuckets(ctx context.Context) error
}

func init() {
	addMethod(localapipb.GetStatusMethod, (*Server).handleGetStatus)
	addMethod(localapipb.GetStoreUsageMethod, (*Server).handleGetStoreUsage)
	addNodeCommand(localapipb.DrainMethod, Node.Drain)
	addNodeCommand(localapipb.AcceptLossMethod, Node.AcceptLoss)
	addNodeCommand(localapipb.CreateBucketsMethod, Node.CreateBuckets)
}

func (s *Server) handleGetStatus(ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.StatusResponse, error) {
	report, err := s.Node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if !namespace.IsAdministrator(caller.UID) {
		roundSpace(&report.Storage)
		report.Backups = nil
	}
	encoded, err := json.Marshal(report)
	return &localapipb.StatusResponse{ReportJson: encoded}, err
}

func roundSpace(storage *health.Storage) {
	storage.UsedBytes, storage.FreeBytes = namespace.RoundUsedBytes(storage.UsedBytes), namespace.RoundFreeBytes(storage.FreeBytes)
	storage.UnarchivedBytes = namespace.RoundUsedBytes(storage.UnarchivedBytes)
	storage.Archive.FragmentBytes = namespace.RoundUsedBytes(storage.Archive.FragmentBytes)
	for index := range storage.Peers {
		peer := &storage.Peers[index]
		peer.UsedBytes, peer.FreeBytes = namespace.RoundUsedBytes(peer.UsedBytes), namespace.RoundFreeBytes(peer.FreeBytes)
	}
}

// addNodeCommand adds a method without parameters or results, which only an administrator may call.
func addNodeCommand(method *rpc.Method, run func(Node, context.Context) error) {
	addMethod(method, func(s *Server, ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.Empty, error) {
		if err := requireAdministrator(caller); err != nil {
			return nil, err
		}
		return &localapipb.Empty{}, run(s.Node, ctx)
	})
}

func (s *Server) handleGetStoreUsage(_ context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.StoreUsage, error) {
	storedBytes := s.Node.GetStoredBytes()
	if !namespace.IsAdministrator(caller.UID) {
		storedBytes = namespace.RoundUsedBytes(storedBytes)
	}
	return &localapipb.StoreUsage{StoredBytes: storedBytes}, nil
}
