package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Administrator administers a cluster with the credentials of a ring member on this machine, which need not be running.
// Whoever can read those credentials is an administrator.
type Administrator struct {
	Ring *ringclient.Client

	config    *Config
	authority *pki.Authority
	endpoint  *rpc.Endpoint
}

// NewAdministrator reads the member's credentials, and makes no connection yet.
func NewAdministrator(config *Config) (*Administrator, error) {
	credentials, err := loadCredentials(config)
	if err != nil {
		return nil, err
	}
	a := &Administrator{config: config}
	if a.authority, err = pki.LoadAuthority(config.CredentialsDirectory); err != nil {
		return nil, err
	}
	if a.endpoint, err = rpc.Listen(rpc.Config{Credentials: credentials}); err != nil {
		return nil, err
	}
	logger := slog.New(slog.DiscardHandler)
	a.Ring = ringclient.New(ringclient.Config{Transport: a.endpoint, Addresses: loadAddressBook(config, logger).getRingAddresses(), Logger: logger})
	return a, nil
}

// Close ends the connections.
func (a *Administrator) Close() error {
	a.Ring.Close()
	return a.endpoint.Close()
}

// DescribeRing asks every member, and needs no majority.
func (a *Administrator) DescribeRing(ctx context.Context) health.Ring {
	return describeRing(ctx, a.Ring)
}

// IssueToken returns a token that enrolls nodes of role for the given lifetime.
func (a *Administrator) IssueToken(ctx context.Context, role rpc.Role, lifetime time.Duration) (*pki.Token, error) {
	addresses, err := a.listMemberAddresses(ctx)
	if err != nil {
		return nil, err
	}
	tokenRole := rpc.RolePeerToken
	if role == rpc.RoleRing {
		tokenRole = rpc.RoleRingToken
	}
	return a.authority.IssueToken(tokenRole, time.Now().Add(lifetime), addresses)
}

// IssueStoragelessToken returns a token that enrolls only peers without storage.
func (a *Administrator) IssueStoragelessToken(ctx context.Context, lifetime time.Duration) (*pki.Token, error) {
	level, err := enrollment.ReadFormatLevel(ctx, a.Ring)
	if err == nil {
		err = enrollment.CheckStoragelessLevel(level)
	}
	if err != nil {
		return nil, err
	}
	addresses, err := a.listMemberAddresses(ctx)
	if err != nil {
		return nil, err
	}
	return a.authority.IssueStoragelessToken(time.Now().Add(lifetime), addresses)
}

func (a *Administrator) listMemberAddresses(ctx context.Context) (addresses []string, err error) {
	status, err := a.Ring.GetStatus(ctx)
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses, err
}

// RevokeNode refuses to revoke a current ring member, which could cost the ring its majority for good.
func (a *Administrator) RevokeNode(ctx context.Context, name string) error {
	status, err := a.Ring.GetStatus(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool { return member.Name == name }) {
		return errkind.NotPermitted.Errorf("%s is a ring member: run `pumalo ring remove %s` first", name, name)
	}
	return enrollment.RevokeNode(ctx, a.Ring, name)
}

// SetRetention changes how long replaced versions stay readable.
func (a *Administrator) SetRetention(ctx context.Context, retention time.Duration) error {
	if err := a.config.ValidateRetention(retention); err != nil {
		return err
	}
	return a.Ring.SetRetention(ctx, retention)
}
