package process

import (
	"os/user"
	"strconv"
	"sync"
)

var userNames sync.Map // UID to name

// GetUserName returns the name of a user, or the decimal UID if it has none.
func GetUserName(uid uint32) string {
	if name, isCached := userNames.Load(uid); isCached {
		return name.(string)
	}
	name := strconv.FormatUint(uint64(uid), 10)
	if account, err := user.LookupId(name); err == nil {
		name = account.Username
	}
	userNames.Store(uid, name)
	return name
}
