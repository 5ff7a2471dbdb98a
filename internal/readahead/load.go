package readahead

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// The first batch of a pass is small, so that the files which the task needs first do not wait for all roots.
	firstBatchSize, maxBatchSize = 32, 512
	loadTimeout                  = 10 * time.Second

	// pageSize is the number of entries that are listed at once. A larger directory is listed from the task's position on.
	pageSize = 2048
	// entryBytes is about the stored size of a directory entry.
	entryBytes = 48
	// maxInlineListingSize is the size up to which a directory's root has its entries, so that it is listed without a request.
	maxInlineListingSize = 32
)

// listing is a page of a directory's entries.
type listing struct {
	entries []version.Entry
	// after is the name that precedes the page. isWhole is set if it is the only page, and isLast if it is the last.
	after                     string
	isListed, isWhole, isLast bool
	isListing                 bool
}

func (d *directory) setNode(node tree.Node) {
	if !d.node.Exists() || d.node.Pointer.Version != node.Pointer.Version {
		d.node, d.listing = node, listing{isListing: d.isListing}
	}
}

// selectReserve returns the reserve from which the walk may predict byteCount bytes of the entries of d.
func (p *plan) selectReserve(d *directory, byteCount int64) reserve {
	if d == p.top && p.getReserveRoom(nearReserve) >= byteCount {
		return nearReserve
	}
	return walkReserve
}

// requestRoot reports whether the root of requested has been loaded, and else adds it to the plan, as far as there is room.
func (p *plan) requestRoot(requested *item) bool {
	switch r := p.selectReserve(requested.parent, RootEstimateBytes); {
	case requested.node.Exists():
		return true
	case requested.isRequested:
	case requested.isFound || p.source.IsPreloaded(p.key.Index, requested.identity):
		p.addLoad(requested)
	case p.awaitsRoom || max(p.getRoom(p.level), p.getReserveRoom(r)) < RootEstimateBytes:
		p.isOutOfRoom, p.isIncomplete, p.lacksRoots = true, true, true
	default:
		p.markReserved(&requested.rootCharge, r)
		p.adjustCharge(&requested.rootCharge, RootEstimateBytes)
		p.addLoad(requested)
	}
	return false
}

func (p *plan) addLoad(requested *item) {
	requested.isRequested, requested.isLoading, p.loads = true, true, append(p.loads, requested)
}

// requestListing reports whether d has entries to visit, and adds the page at the task's position to the plan if that is lacking.
func (p *plan) requestListing(d *directory) bool {
	content := d.node.Root.Content
	isCurrent := d.isListed && (d.isWhole || d.lastName >= d.after && (d.isLast || d.lastName < d.entries[len(d.entries)/2].Name))
	pageBytes := min(d.node.Root.Content.Size, pageSize) * entryBytes
	r := p.selectReserve(d, pageBytes)
	switch {
	case isCurrent || d.isListing:
	case content.Size == 0:
		d.listing = listing{isListed: true, isWhole: true}
	case content.Size > maxInlineListingSize && max(p.getRoom(p.level), p.getReserveRoom(r)) < pageBytes:
		p.isOutOfRoom, p.isIncomplete = true, true
	default:
		// Random lookups in a large directory would each list a page. A task that goes on in order uses the previous one.
		isInOrder := len(d.entries) > 0 && d.lastName >= d.after && d.lastName <= d.entries[len(d.entries)-1].Name
		if content.Size > pageSize && !isInOrder {
			var wasted charge
			p.markReserved(&wasted, r)
			p.adjustCharge(&wasted, pageSize*entryBytes)
			p.expireCharge(&wasted)
		}
		d.isListing, p.listings = true, append(p.listings, d)
	}
	return d.isListed
}

// startLoads runs the plan's requests in the background. Each asks for another pass when it ends.
func (p *plan) startLoads() {
	// Directories lead to further requests, so they do not wait for files.
	isDirectory := func(loaded *item) bool { return p.directories[loaded.identity] != nil }
	files := sliceutil.Filter(p.loads, func(loaded *item) bool { return !isDirectory(loaded) })
	for batch := range slices.Chunk(sliceutil.Filter(p.loads, isDirectory), maxBatchSize) {
		go p.loadBatch(batch)
	}
	for size := firstBatchSize; len(files) > 0; size = min(4*size, maxBatchSize) {
		count := min(size, len(files))
		go p.loadBatch(files[:count])
		files = files[count:]
	}
	var small []*directory
	for _, d := range p.listings {
		if d.node.Root.Content.Size <= maxInlineListingSize {
			small = append(small, d)
		} else {
			go p.listDirectories([]*directory{d})
		}
	}
	if len(small) > 0 {
		go p.listDirectories(small)
	}
}

// loadBatch ignores a failure, which the call that needs the root reports.
func (t *task) loadBatch(batch []*item) {
	ctx, cancel := context.WithTimeout(t.lifetime, loadTimeout)
	defer cancel()
	nodes, _ := t.source.Preload(ctx, t.key.Index, sliceutil.Map(batch, func(loaded *item) id.Identity { return loaded.identity }))
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, loaded := range batch {
		if loaded.isLoading = false; index < len(nodes) && nodes[index].Exists() {
			t.setLoaded(loaded, nodes[index], loaded.rootCharge.byteCount > 0)
		}
	}
	t.planSignal.Notify()
}

// setLoaded replaces the estimate of a root's cost. A version that the task itself has found is kept.
func (t *task) setLoaded(loaded *item, node tree.Node, isCharged bool) {
	if isCharged {
		t.adjustCharge(&loaded.rootCharge, getRootBytes(node)-loaded.rootCharge.byteCount)
	}
	if !loaded.node.Exists() {
		loaded.node = stripContent(node)
	}
}

// stripContent returns a small file's node with only its kind and size, so that a task retains no content outside the caches.
func stripContent(node tree.Node) tree.Node {
	if root := node.Root; !node.IsDirectory() && root.Content.Size <= version.MaxInlineSize {
		node.Root = &version.Root{Kind: root.Kind, Content: version.Content{Size: root.Content.Size}}
	}
	return node
}

func (t *task) listDirectories(directories []*directory) {
	ctx, cancel := context.WithTimeout(t.lifetime, loadTimeout)
	defer cancel()
	for _, d := range directories {
		t.mu.Lock()
		node, page := d.node, listing{isListed: true, isWhole: d.node.Root.Content.Size <= pageSize}
		if !page.isWhole {
			page.after = d.lastName
		}
		t.mu.Unlock()
		page.entries, _ = t.source.ListEntries(ctx, node.Root.Content, page.after, pageSize) // A failure leaves an empty last page.
		page.isLast = len(page.entries) < pageSize
		t.mu.Lock()
		if d.isListing = false; d.node.Pointer.Version == node.Pointer.Version {
			d.listing, t.listedEntryCount = page, t.listedEntryCount+len(page.entries)
		}
		t.mu.Unlock()
	}
	t.planSignal.Notify()
}
