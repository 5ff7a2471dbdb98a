package namespace

import (
	"context"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	nameServiceTimeout = 3 * time.Second
	// nameRetryInterval is how long a UID without a name stays a number. The directory server may have been unreachable.
	nameRetryInterval = time.Minute
)

// userName is the cached name of one UID.
type userName struct {
	firstLookup sync.Once
	name        atomic.Pointer[string] // nil until a lookup succeeds
	// retryUnixNano is when the next lookup may start.
	retryUnixNano atomic.Int64
}

var userNames sync.Map // UID to *userName

// getUserName returns the name of a local user, or the decimal UID. Only the first call for a UID waits.
func getUserName(uid uint32) string {
	value, isCached := userNames.Load(uid)
	if !isCached {
		value, _ = userNames.LoadOrStore(uid, new(userName))
	}
	cached := value.(*userName)
	if name := cached.name.Load(); name != nil {
		return *name
	}
	number := strconv.FormatUint(uint64(uid), 10)
	cached.firstLookup.Do(func() {
		cached.lookUp(number)
		cached.retryUnixNano.Store(time.Now().Add(nameRetryInterval).UnixNano())
	})
	if name := cached.name.Load(); name != nil {
		return *name
	}
	now := time.Now()
	if due := cached.retryUnixNano.Load(); now.UnixNano() >= due && cached.retryUnixNano.CompareAndSwap(due, now.Add(nameRetryInterval).UnixNano()) {
		go cached.lookUp(number)
	}
	return number
}

// lookUp also asks getent, because a static program reads only /etc/passwd, and cannot load the modules for LDAP or SSSD.
func (n *userName) lookUp(decimalUID string) {
	if account, err := user.LookupId(decimalUID); err == nil {
		n.name.Store(&account.Username)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), nameServiceTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "getent", "passwd", decimalUID)
	command.WaitDelay = nameServiceTimeout
	output, err := command.Output()
	if name, _, isEntry := strings.Cut(string(output), ":"); err == nil && isEntry && name != "" {
		n.name.Store(&name)
	}
}
