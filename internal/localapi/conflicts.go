package localapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.ListConflictsMethod, (*Server).handleListConflicts)
	addMethod(localapipb.GetSaveRulesMethod, (*Server).handleGetSaveRules)
	addMethod(localapipb.SetSaveRulesMethod, (*Server).handleSetSaveRules)
}

func (s *Server) handleListConflicts(ctx context.Context, caller *rpc.Caller, request *localapipb.Target) (*localapipb.ConflictList, error) {
	saves, err := s.Namespace.ListConflicts(ctx, s.getCredentials(ctx, caller))
	slices.SortFunc(saves, func(a, b namespace.Conflict) int { return b.Time.Compare(a.Time) })
	response := &localapipb.ConflictList{}
	for _, save := range saves {
		response.Conflicts = append(response.Conflicts, &localapipb.Conflict{
			Reason: string(save.Reason), Path: []byte(save.Path), UnixNano: save.Time.UnixNano(), Version: save.Version[:], Size: save.Size,
			Author: []byte(save.Author.User), Host: []byte(save.Author.Host),
			WinnerVersion: save.WinnerVersion[:], WinnerAuthor: []byte(save.Winner.User), WinnerHost: []byte(save.Winner.Host),
		})
	}
	if err != nil || len(request.Path) == 0 {
		return response, err
	}
	snapshot, err := s.Namespace.Tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	// A path that cannot be resolved is compared as text.
	credentials := s.getCredentials(ctx, caller)
	findCanonicalPath := func(path []byte) []byte {
		canonical, err := s.Namespace.FindCanonicalPath(ctx, snapshot, credentials, string(path), true)
		if err != nil {
			return nil
		}
		return []byte(canonical)
	}
	response.CanonicalPath = findCanonicalPath(request.Path)
	for _, conflict := range response.Conflicts {
		conflict.CanonicalPath = findCanonicalPath(conflict.Path)
	}
	return response, cmp.Or(ctx.Err(), s.Namespace.CheckPathConditions(ctx, credentials, string(request.Path)))
}

func (s *Server) handleGetSaveRules(ctx context.Context, _ *rpc.Caller, _ *localapipb.Empty) (*localapipb.SaveRules, error) {
	rules, err := s.Namespace.ReadSaveRules(ctx)
	if err != nil {
		return nil, err
	}
	return &localapipb.SaveRules{ScenePatterns: rules.ScenePatterns, DescriptorOnlyPatterns: rules.DescriptorOnlyPatterns, LogPatterns: rules.LogPatterns}, nil
}

func (s *Server) handleSetSaveRules(ctx context.Context, caller *rpc.Caller, request *localapipb.SaveRules) (*localapipb.Empty, error) {
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	rules := namespace.SaveRules{ScenePatterns: request.ScenePatterns, DescriptorOnlyPatterns: request.DescriptorOnlyPatterns, LogPatterns: request.LogPatterns}
	return &localapipb.Empty{}, s.Namespace.SetSaveRules(ctx, rules)
}
