package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// listingMagic starts a listing's block. No file's data block can start with it.
	listingMagic = "PMLT"
	// A page ends after one identity in averagePageEntries, so that a change in a large directory leaves the other pages as they are.
	averagePageEntries = 512
	maxPageEntries     = 4096
	// listingCacheSegments is the cache of a reader of listings.
	listingCacheSegments = 32
)

func getTop(tree *backuppb.Tree) *backuppb.Entry { return tree.Chain[len(tree.Chain)-1] }

// getTreePath returns the path of the top of a chain.
func getTreePath(chain []*backuppb.Entry) string {
	treePath := "/"
	for _, entry := range chain[1:] {
		treePath = joinPath(treePath, entry.Name)
	}
	return treePath
}

func joinPath(directory string, name []byte) string {
	if directory == "/" {
		return "/" + string(name)
	}
	return directory + "/" + string(name)
}

func countFiles(entry *backuppb.Entry) int64 {
	if entry.IsDirectory {
		return entry.FileCount
	}
	return 1
}

// toHash gives zeros, which name no block, for a malformed hash.
func toHash(encoded []byte) id.Hash {
	hash, _ := id.HashFromBytes(encoded)
	return hash
}

func hasSameIdentity(previous, entry *backuppb.Entry) bool {
	return previous != nil && bytes.Equal(previous.Identity, entry.Identity)
}

func hasSameVersion(previous, entry *backuppb.Entry) bool {
	return hasSameIdentity(previous, entry) && bytes.Equal(previous.Version, entry.Version)
}

// listingBuilder encodes the entries of one directory.
type listingBuilder struct {
	putBlock func(repository.Block) error
	entries  []*backuppb.Entry
	pages    [][]byte
}

func (b *listingBuilder) addEntry(entry *backuppb.Entry) error {
	b.entries = append(b.entries, entry)
	if binary.LittleEndian.Uint16(entry.Identity)%averagePageEntries != 0 && len(b.entries) < maxPageEntries {
		return nil
	}
	return b.finishPage()
}

func (b *listingBuilder) finishPage() error {
	hash, err := b.putListing(&backuppb.Listing{Entries: b.entries})
	b.entries, b.pages = nil, append(b.pages, hash)
	return err
}

func (b *listingBuilder) putListing(listing *backuppb.Listing) ([]byte, error) {
	data := append(make([]byte, 0, len(listingMagic)+listing.SizeVT()), listingMagic...)
	data = data[:cap(data)]
	if _, err := listing.MarshalToSizedBufferVT(data[len(listingMagic):]); err != nil {
		return nil, err
	}
	hash := id.HashBlock(data)
	return hash[:], b.putBlock(repository.Block{Hash: hash, Data: data})
}

// finish returns the hash of the directory's listing.
func (b *listingBuilder) finish() ([]byte, error) {
	if len(b.entries) > 0 || len(b.pages) == 0 {
		if err := b.finishPage(); err != nil {
			return nil, err
		}
	}
	if len(b.pages) == 1 {
		return b.pages[0], nil
	}
	return b.putListing(&backuppb.Listing{Pages: b.pages})
}

var errNotStored = errkind.NotFound.Errorf("the cluster had lost it")

func readListing(ctx context.Context, reader *repository.Reader, hash []byte) (*backuppb.Listing, error) {
	if len(hash) == 0 {
		return nil, errNotStored
	}
	block, err := reader.ReadBlock(ctx, toHash(hash))
	if err != nil {
		return nil, err
	}
	listing := &backuppb.Listing{}
	// The entries must not retain the block's whole segment.
	if body, isListing := bytes.CutPrefix(block, []byte(listingMagic)); !isListing || listing.UnmarshalVTUnsafe(bytes.Clone(body)) != nil {
		return nil, errkind.Corrupt.Errorf("block %x is not a listing", hash)
	}
	return listing, nil
}

// entryCursor reads the entries of a stored directory in name order.
type entryCursor struct {
	reader  *repository.Reader
	pages   [][]byte
	entries []*backuppb.Entry
}

// newEntryCursor returns an empty cursor unless directory is one. It may be nil.
func newEntryCursor(reader *repository.Reader, directory *backuppb.Entry) *entryCursor {
	if !directory.GetIsDirectory() {
		return &entryCursor{}
	}
	return &entryCursor{reader: reader, pages: [][]byte{directory.Listing}}
}

// peekEntry returns nil at the end. After an error, the next call continues with the following page.
func (c *entryCursor) peekEntry(ctx context.Context) (*backuppb.Entry, error) {
	for len(c.entries) == 0 {
		if len(c.pages) == 0 {
			return nil, nil
		}
		listing, err := readListing(ctx, c.reader, c.pages[0])
		if c.pages = c.pages[1:]; err != nil {
			return nil, err
		}
		if c.entries = listing.Entries; len(listing.Pages) > 0 {
			c.pages = listing.Pages
		}
	}
	return c.entries[0], nil
}

func (c *entryCursor) readEntry(ctx context.Context) (*backuppb.Entry, error) {
	entry, err := c.peekEntry(ctx)
	if entry != nil {
		c.entries = c.entries[1:]
	}
	return entry, err
}

// seekEntry skips the entries before name, and returns its entry or nil.
func (c *entryCursor) seekEntry(ctx context.Context, name []byte) (*backuppb.Entry, error) {
	for {
		entry, err := c.peekEntry(ctx)
		if entry == nil || bytes.Compare(entry.Name, name) > 0 {
			return nil, err
		}
		if c.entries = c.entries[1:]; bytes.Equal(entry.Name, name) {
			return entry, nil
		}
	}
}

// extendChain returns chain with the entries of names below it, or nil if one does not exist.
func extendChain(ctx context.Context, reader *repository.Reader, chain []*backuppb.Entry, names []string) ([]*backuppb.Entry, error) {
	for _, name := range names {
		entry, err := newEntryCursor(reader, chain[len(chain)-1]).seekEntry(ctx, []byte(name))
		if entry == nil {
			return nil, err
		}
		chain = append(slices.Clip(chain), entry)
	}
	return chain, nil
}

// newStoredVersions returns a store that reads the tree nodes of files from a destination.
func newStoredVersions(reader *repository.Reader) *version.Store {
	return version.NewStore(storedBlocks{reader: reader}, nodeCacheBytes)
}

const nodeCacheBytes = 16 << 20

// storedBlocks implements the part of version.Getter that a walk uses.
type storedBlocks struct {
	version.Getter
	reader *repository.Reader
}

func (s storedBlocks) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	block, err := s.reader.ReadBlock(ctx, hash)
	if repository.IsDamage(err) {
		err = errkind.Corrupt.Errorf("%w", err) // A walk would take errkind.NotFound for a block that the cluster has lost.
	}
	return block, err
}

func (s storedBlocks) GetMany(ctx context.Context, hashes []id.Hash) (blocks [][]byte, err error) {
	blocks = make([][]byte, len(hashes))
	for index := 0; err == nil && index < len(hashes); index++ {
		blocks[index], err = s.Get(ctx, hashes[index])
	}
	return blocks, err
}

// visitContentBlocks calls visit for each block below a file's root, until that or a read fails.
func visitContentBlocks(ctx context.Context, versions *version.Store, content version.Content, visit func(id.Hash) error) (err error) {
	walkErr := versions.WalkContent(ctx, content, version.Visitor{
		VisitBlock: func(hash id.Hash, _ bool) bool {
			if err == nil {
				err = visit(hash)
			}
			return err == nil
		},
		HandleError: func(_ id.Hash, err error) error { return err },
	})
	if err != nil {
		return err
	}
	return walkErr
}
