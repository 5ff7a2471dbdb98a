package localapi

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
)

func (s *Server) getCredentials(caller *rpc.Caller) *namespace.Credentials {
	return namespace.NewCredentials(caller.UID, caller.GID, caller.Groups)
}

// requireAdministrator fails unless the caller is root or the peer's own user.
func requireAdministrator(caller *rpc.Caller) error {
	if !namespace.IsAdministrator(caller.UID) {
		return errkind.NotPermitted.Errorf("uid %d may not administer the cluster: only root and the user that runs the peer may", caller.UID)
	}
	return nil
}
