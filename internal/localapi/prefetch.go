package localapi

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/prefetch"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

// resolveConcurrency bounds the paths of one prefetch that are resolved at once. A render manager may name every file.
const resolveConcurrency = 64

func init() { addMethod(localapipb.OpenPrefetchMethod, (*Server).handleOpenPrefetch) }

func (s *Server) handleOpenPrefetch(_ context.Context, caller *rpc.Caller, message *localapipb.PrefetchRequest) (*localapipb.Stream, error) {
	request := prefetch.Request{Namespace: s.Namespace, Cache: s.Cache, IsStored: s.IsStored, Credentials: s.getCredentials(caller),
		StepTimeout: time.Duration(message.StepTimeoutNanoseconds)}
	if requireAdministrator(caller) != nil {
		request.History = &s.prefetchHistory
	}
	return s.openStream(caller, 0, 0, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) (err error) {
		if request.Sources, err = s.resolveSources(ctx, request, message.Targets); err != nil {
			return err
		}
		request.ReportProgress = func(total prefetch.Progress) {
			_ = sendEvent(&localapipb.StreamEvent{Prefetch: &localapipb.PrefetchProgress{FileCount: total.FileCount, ByteCount: total.ByteCount,
				SkippedCount: total.SkippedCount, RemainingBytes: total.RemainingBytes, FetchedBytes: total.FetchedBytes}}) // It fails only with ctx.
		}
		return prefetch.Run(ctx, request)
	})
}

// resolveSources gives the targets of one WHEN one snapshot.
func (s *Server) resolveSources(ctx context.Context, request prefetch.Request, targets []*localapipb.Target) ([]prefetch.Source, error) {
	sources := make([]prefetch.Source, len(targets))
	openers := map[string]func() (*tree.Snapshot, error){}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(resolveConcurrency)
	for index, target := range targets {
		source := &sources[index]
		source.Path = string(target.GetPath())
		target, expandErr := expandControlPath(target)
		when := string(target.GetWhen())
		if openers[when] == nil {
			openers[when] = sync.OnceValues(func() (*tree.Snapshot, error) {
				ctx, cancel := context.WithTimeout(ctx, request.StepTimeout)
				defer cancel()
				return s.openSnapshot(ctx, when)
			})
		}
		openSnapshot := openers[when]
		group.Go(func() error {
			if expandErr != nil {
				return fmt.Errorf("%q: %w", source.Path, expandErr)
			}
			return s.resolveSource(ctx, request, target, openSnapshot, source)
		})
	}
	return sources, group.Wait()
}

// resolveSource checks search permission on the path. Package prefetch checks the node itself.
func (s *Server) resolveSource(ctx context.Context, request prefetch.Request, target *localapipb.Target, openSnapshot func() (*tree.Snapshot, error),
	source *prefetch.Source,
) (err error) {
	ctx, cancel := context.WithTimeout(ctx, request.StepTimeout)
	defer cancel()
	if len(target.GetVersion()) > 0 {
		if source.Node, err = s.loadVersion(ctx, request.Credentials, target.Version); err == nil && source.Node.IsDirectory() {
			err = errVersionHasNoTree
		}
		if source.IsPast, source.Past = true, namespace.NewPastEntry(nil, "", source.Node); err != nil {
			return fmt.Errorf("%q: %w", source.Path, err)
		}
		return nil
	}
	if source.Snapshot, err = openSnapshot(); err != nil {
		return err
	}
	source.IsPast = len(target.GetWhen()) > 0
	source.Location, err = s.Namespace.ResolvePast(ctx, source.Snapshot, request.Credentials, string(target.GetPath()), !target.GetNoFollow(), 0)
	if err != nil {
		return err
	}
	if _, err := requireExisting(source.Location, nil); err != nil {
		return fmt.Errorf("%q: %w", source.Path, err)
	}
	return nil
}
