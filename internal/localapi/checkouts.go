package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() {
	addMethod(localapipb.CheckOutMethod, (*Server).handleCheckOut)
	addMethod(localapipb.CheckInMethod, (*Server).handleCheckIn)
	addMethod(localapipb.ListCheckoutsMethod, (*Server).handleListCheckouts)
}

func decodeCheckoutPaths(request *localapipb.CheckoutRequest) (paths []string, err error) {
	if len(request.Paths) == 0 {
		return nil, errkind.Invalid.Errorf("expected at least one path")
	}
	for _, path := range request.Paths {
		if err := checkWritablePath(path); err != nil {
			return nil, err
		}
		paths = append(paths, string(path))
	}
	return paths, nil
}

func encodeCheckouts(checkouts []*policypb.Checkout, err error) (*localapipb.CheckoutList, error) {
	return &localapipb.CheckoutList{Checkouts: sliceutil.Map(checkouts, func(held *policypb.Checkout) *localapipb.CheckoutInfo {
		return &localapipb.CheckoutInfo{Path: held.Path, Uid: held.Uid, User: held.User, Host: held.Host, UnixNano: held.UnixNano, Message: held.Message}
	})}, err
}

func (s *Server) handleCheckOut(ctx context.Context, caller *rpc.Caller, request *localapipb.CheckoutRequest) (*localapipb.CheckoutList, error) {
	paths, err := decodeCheckoutPaths(request)
	if err == nil {
		err = s.CheckUpgraded(ctx)
	}
	if err != nil {
		return nil, err
	}
	return encodeCheckouts(checkout.New(s.Namespace).CheckOut(ctx, s.getCredentials(ctx, caller), paths, string(request.Message)))
}

func (s *Server) handleCheckIn(ctx context.Context, caller *rpc.Caller, request *localapipb.CheckoutRequest) (*localapipb.CheckoutList, error) {
	paths, err := decodeCheckoutPaths(request)
	if err == nil && request.IsForced {
		err = requireAdministrator(caller)
	}
	if err != nil {
		return nil, err
	}
	return encodeCheckouts(checkout.New(s.Namespace).CheckIn(ctx, s.getCredentials(ctx, caller), paths, request.IsForced))
}

func (s *Server) handleListCheckouts(ctx context.Context, caller *rpc.Caller, request *localapipb.CheckoutRequest) (*localapipb.CheckoutList, error) {
	paths, err := decodeCheckoutPaths(request)
	if err != nil {
		return nil, err
	}
	return encodeCheckouts(checkout.New(s.Namespace).List(ctx, s.getCredentials(ctx, caller), paths[0]))
}
