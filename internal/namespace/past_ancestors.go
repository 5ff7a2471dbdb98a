package namespace

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/version"
)

// ancestorAccessLifetime bounds how late a running walk notices a chmod far above its position.
const ancestorAccessLifetime = 250 * time.Millisecond

// AncestorAccessCache has one user's access to the directories that one walk has passed, so that its time does not grow with
// the square of the depth. The zero value is empty. It is safe for concurrent use.
type AncestorAccessCache struct {
	mu      sync.Mutex
	current *ancestorGeneration
}

// ancestorGeneration expires as a whole, because each access in it may derive from its first ones. Its methods accept nil.
type ancestorGeneration struct {
	mu       sync.Mutex
	accesses map[*PastEntry]PastAccess
	// expiryTime is zero until the first evaluation has ended, however long that takes.
	expiryTime time.Time
}

// getGeneration returns nil for a nil cache.
func (c *AncestorAccessCache) getGeneration() *ancestorGeneration {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.current.isExpired() {
		c.current = &ancestorGeneration{accesses: map[*PastEntry]PastAccess{}}
	}
	return c.current
}

func (g *ancestorGeneration) isExpired() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.expiryTime.IsZero() && time.Now().After(g.expiryTime)
}

// copyGrandparents leaves out the parents of entries, because the lookup of a name needs the current version of its directory.
func (g *ancestorGeneration) copyGrandparents(entries []*PastEntry, target map[*PastEntry]PastAccess) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, entry := range entries {
		if entry == nil || entry.Parent == nil {
			continue
		}
		if access, isKnown := g.accesses[entry.Parent.Parent]; isKnown {
			target[entry.Parent.Parent] = access
		}
	}
}

func (g *ancestorGeneration) addDirectories(accesses map[*PastEntry]PastAccess) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.expiryTime.IsZero() {
		g.expiryTime = time.Now().Add(ancestorAccessLifetime)
	}
	for entry, access := range accesses {
		if entry != nil && entry.kind == version.KindDirectory {
			g.accesses[entry] = access
		}
	}
}
