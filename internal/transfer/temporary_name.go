package transfer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	temporaryPrefix = ".pumalo-partial-"
	// abandonedAge is the time without a change after which a temporary file of another machine or container is removed.
	abandonedAge = 24 * time.Hour
)

// earlierTemporaryPattern matches the temporary files of 0.2.0 and before.
var earlierTemporaryPattern = regexp.MustCompile(`^\.pumalo-(export-[0-9a-f]{32}|get-[0-9]+)$`)

// getOwnPrefix names the set of processes that share this one's process IDs.
var getOwnPrefix = sync.OnceValue(func() string {
	host, _ := os.Hostname()
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return temporaryPrefix + id.HashBlock([]byte(host + namespace)).String()[:16] + "-"
})

// NewTemporaryName returns a name for an incomplete local file that no other process uses, and that no transfer copies.
func NewTemporaryName() string {
	return fmt.Sprintf("%s%d-%x", getOwnPrefix(), os.Getpid(), rand.Uint64())
}

func isTemporaryName(name string) bool {
	return strings.HasPrefix(name, temporaryPrefix) || strings.HasPrefix(name, ".pumalo-") && earlierTemporaryPattern.MatchString(name)
}

// RemoveAbandonedFiles removes the temporary files that killed transfers have left in directory, and returns the other
// names. A wrong removal can only make a running transfer fail.
func RemoveAbandonedFiles(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(-1)
	return slices.DeleteFunc(names, func(name string) bool {
		if !isTemporaryName(name) {
			return name == fetchRecordFileName
		}
		if isAbandoned(int(file.Fd()), name) {
			_ = unix.Unlinkat(int(file.Fd()), name, 0) // It may belong to another user.
		}
		return true
	}), err
}

func isAbandoned(directory int, name string) bool {
	if rest, isOwn := strings.CutPrefix(name, getOwnPrefix()); isOwn {
		digits, _, _ := strings.Cut(rest, "-")
		if processID, _ := strconv.Atoi(digits); processID > 0 && errors.Is(unix.Kill(processID, 0), unix.ESRCH) {
			return true
		}
	}
	var status unix.Stat_t
	return unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && time.Since(time.Unix(status.Ctim.Unix())) > abandonedAge
}
