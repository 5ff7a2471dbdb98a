package localapi

import (
	"bytes"
	"context"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/storage"
)

func init() {
	addAdministratorMethod(backuppb.DescribeClusterMethod, (*Server).handleDescribeCluster)
	addAdministratorMethod(backuppb.PinTreeMethod, (*Server).handlePinTree)
	addAdministratorMethod(backuppb.ListMethod, (*Server).handleListForBackup)
	addAdministratorMethod(backuppb.ReadChangesMethod, (*Server).handleReadChangedDirectories)
	addAdministratorMethod(backuppb.FetchBlocksMethod, (*Server).handleFetchBlocks)
	addAdministratorMethod(backuppb.PutCatalogMethod, (*Server).handlePutCatalog)
	addAdministratorMethod(backuppb.OpenRestoreMethod, (*Server).handleOpenBackupRestore)
	addAdministratorMethod(backuppb.ReadRootsMethod, (*Server).handleReadRoots)
	addAdministratorMethod(backuppb.OpenUploadMethod, (*Server).handleOpenBlockUpload)
	addAdministratorMethod(backuppb.PutBlocksMethod, (*Server).handlePutBlocks)
	addAdministratorMethod(backuppb.CommitBatchMethod, (*Server).handleCommitRestoreBatch)
	addAdministratorMethod(backuppb.FinishTreeMethod, (*Server).handleFinishTree)
}

// addAdministratorMethod is addMethod for a method that bypasses the permissions of files.
func addAdministratorMethod[Request any, RequestPointer interface {
	*Request
	rpc.Message
}, Response rpc.Message](method *rpc.Method, handle func(*Server, context.Context, *rpc.Caller, RequestPointer) (Response, error)) {
	addMethod(method, func(s *Server, ctx context.Context, caller *rpc.Caller, request RequestPointer) (response Response, err error) {
		if err := requireAdministrator(caller); err != nil {
			return response, err
		}
		return handle(s, ctx, caller, request)
	})
}

// indexPin is the resource that retains a commit index.
type indexPin func()

func (p indexPin) release() { p() }

// blockUpload is the resource that has the blocks of one batch of a restore.
type blockUpload struct{ storage.Upload }

func (u blockUpload) release() { u.Close() }

func (s *Server) handleDescribeCluster(ctx context.Context, caller *rpc.Caller, request *backuppb.PathRequest) (*backuppb.Manifest, error) {
	credentials := &namespace.Credentials{PathConditions: s.getCredentials(ctx, caller).PathConditions}
	manifest, err := s.Backups.DescribeCluster(ctx, credentials, string(request.Path))
	if err == nil {
		manifest.ClusterId = s.ClusterID
	}
	return manifest, err
}

func (s *Server) handlePinTree(ctx context.Context, caller *rpc.Caller, request *backuppb.PathRequest) (*backuppb.PinnedTree, error) {
	pinned, release, err := s.Backups.PinTree(ctx, request)
	if pinned == nil {
		return &backuppb.PinnedTree{}, err
	}
	handle, err := s.handles.add(caller, indexPin(release))
	return &backuppb.PinnedTree{Handle: handle, Tree: pinned}, err
}

func (s *Server) handleListForBackup(ctx context.Context, _ *rpc.Caller, request *backuppb.ListRequest) (*backuppb.ListResponse, error) {
	return s.Backups.List(ctx, request)
}

func (s *Server) handleReadChangedDirectories(ctx context.Context, _ *rpc.Caller, request *backuppb.ChangesRequest) (*backuppb.ChangedDirectories, error) {
	return s.Backups.ReadChanges(ctx, request), nil
}

func (s *Server) handleFetchBlocks(ctx context.Context, _ *rpc.Caller, request *backuppb.ByteStrings) (*backuppb.ByteStrings, error) {
	return s.Backups.FetchBlocks(ctx, request)
}

func (s *Server) handlePutCatalog(ctx context.Context, _ *rpc.Caller, request *backuppb.PutCatalogRequest) (*localapipb.Empty, error) {
	return &localapipb.Empty{}, s.Backups.PutCatalog(ctx, request)
}

func (s *Server) handleOpenBackupRestore(ctx context.Context, caller *rpc.Caller, request *backuppb.OpenRestoreRequest) (*backuppb.OpenRestoreResponse, error) {
	if err := checkWritablePath(request.Path); err != nil {
		return nil, err
	}
	return s.Backups.OpenRestore(ctx, s.getCredentials(ctx, caller), request)
}

func (s *Server) handleReadRoots(ctx context.Context, _ *rpc.Caller, request *backuppb.ByteStrings) (*backuppb.ByteStrings, error) {
	return s.Backups.ReadRoots(ctx, request)
}

func (s *Server) handleOpenBlockUpload(_ context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*backuppb.BlockUpload, error) {
	handle, err := s.handles.add(caller, blockUpload{s.Namespace.Tree.NewUpload()})
	return &backuppb.BlockUpload{Handle: handle}, err
}

func (s *Server) handlePutBlocks(ctx context.Context, caller *rpc.Caller, request *backuppb.BlockUpload) (*localapipb.Empty, error) {
	upload, err := getResource[blockUpload](&s.handles, caller, request.Handle)
	for index := 0; err == nil && index < len(request.Blocks); index++ {
		_, err = upload.Put(ctx, bytes.Clone(request.Blocks[index])) // A cached block must not retain the whole frame.
	}
	return &localapipb.Empty{}, err
}

func (s *Server) handleCommitRestoreBatch(ctx context.Context, caller *rpc.Caller, request *backuppb.RestoreBatch) (_ *localapipb.Empty, err error) {
	var upload blockUpload
	if request.UploadHandle != 0 {
		if upload, err = getResource[blockUpload](&s.handles, caller, request.UploadHandle); err != nil {
			return nil, err
		}
	}
	return &localapipb.Empty{}, s.Backups.CommitBatch(ctx, request, upload.Upload)
}

func (s *Server) handleFinishTree(ctx context.Context, caller *rpc.Caller, request *backuppb.FinishTreeRequest) (*backuppb.FinishTreeResponse, error) {
	return s.Backups.FinishTree(ctx, s.getCredentials(ctx, caller), request)
}
