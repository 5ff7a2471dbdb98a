// Package repository stores encrypted blocks and manifests at a backup destination. It knows nothing of trees or clusters.
// docs/formats/backup-destination.md describes the objects, and the order of writes that makes every interruption safe.
package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	formatVersion = 1
	// Concurrency is the number of segments or small objects in flight.
	Concurrency = 16

	configKey      = "pumalo-backup"
	manifestPrefix = "manifests/"
	packPrefix     = "packs/"
	indexPrefix    = "indexes/"
	obsoletePrefix = "obsolete/"
	lockPrefix     = "locks/"
	// temporarySuffix ends the name of a file that directoryStore has not finished.
	temporarySuffix = ".tmp"
)

// ErrWrongKey is wrapped by the error for a key that is not the destination's.
var ErrWrongKey = errors.New("wrong key")

// Repository is an open destination. It is safe for concurrent use.
type Repository struct {
	*destination
	codec *codec
	// ID is random, and the same in a copy of the destination.
	ID string
}

// Open opens an existing destination. The caller closes it.
func Open(ctx context.Context, name, keyPath string) (*Repository, error) {
	return openRepository(ctx, name, keyPath, nil)
}

// OpenOrCreate also initializes a new destination. If the key file is new too, it creates that and calls onNewKey.
func OpenOrCreate(ctx context.Context, name, keyPath string, onNewKey func()) (*Repository, error) {
	return openRepository(ctx, name, keyPath, onNewKey)
}

func openRepository(ctx context.Context, name, keyPath string, onNewKey func()) (_ *Repository, err error) {
	r := &Repository{}
	if r.destination, err = openDestination(ctx, name, onNewKey != nil); err != nil {
		return nil, err
	}
	sealed, err := r.readObject(ctx, configKey, 0, -1)
	if errkind.Of(err) == errkind.NotFound && onNewKey != nil {
		sealed, err = r.createConfig(ctx, keyPath, onNewKey)
	} else if errkind.Of(err) == errkind.NotFound {
		err = errkind.NotFound.Errorf("%q is not a backup destination: %w", r.Name, err)
	}
	if err != nil {
		return nil, err
	}
	if r.codec, err = readKeyFile(keyPath); err != nil {
		return nil, err
	}
	var config backuppb.Config
	err = r.codec.openMessage(configKey, sealed, &config)
	switch r.ID = config.Id; {
	case errors.As(err, new(*age.NoIdentityMatchError)):
		return nil, errkind.AccessDenied.Errorf("%w: the key in %q does not decrypt %q", ErrWrongKey, keyPath, r.Name)
	case err != nil:
		return nil, r.newCorruptError(configKey, err)
	case config.FormatVersion != formatVersion:
		return nil, errkind.Unsupported.Errorf("%q has format version %d, and this release reads version %d", r.Name, config.FormatVersion, formatVersion)
	}
	return r, nil
}

// createConfig returns the stored configuration, which can be that of a concurrent call.
func (r *Repository) createConfig(ctx context.Context, keyPath string, onNewKey func()) ([]byte, error) {
	_, keyErr := os.Lstat(keyPath)
	for _, prefix := range []string{manifestPrefix, packPrefix, indexPrefix, obsoletePrefix, lockPrefix} {
		if objects, err := r.listObjects(ctx, prefix); err != nil {
			return nil, err
		} else if len(objects) > 0 {
			return nil, errkind.NotEmpty.Errorf("%q has %q but no %q: it is damaged, or holds another program's files; choose an empty destination", r.Name, objects[0].key, configKey)
		}
	}
	if errors.Is(keyErr, fs.ErrNotExist) {
		if err := createKeyFile(keyPath); err != nil {
			return nil, err
		}
		onNewKey()
	}
	codec, err := readKeyFile(keyPath)
	if err != nil {
		return nil, err
	}
	sealed, err := codec.sealMessage(configKey, &backuppb.Config{FormatVersion: formatVersion, Id: rand.Text()})
	if err == nil {
		err = r.putObject(ctx, configKey, sealed, true)
	}
	if errkind.Of(err) == errkind.Exists {
		return r.readObject(ctx, configKey, 0, -1)
	} else if errkind.Of(err) == errkind.NotFound && !r.isDirectory {
		return nil, errkind.NotFound.Errorf("the bucket of %q does not exist", r.Name)
	}
	return sealed, err
}

func (r *Repository) newCorruptError(key string, cause error) error {
	return errkind.Corrupt.Errorf("%q is corrupt: %v", r.Name+"/"+key, cause)
}

// IsDamage reports whether err describes a missing or corrupt object, as opposed to a failed request.
func IsDamage(err error) bool {
	kind := errkind.Of(err)
	return kind == errkind.Corrupt || kind == errkind.NotFound
}

func (r *Repository) putMessage(ctx context.Context, key string, value message) error {
	sealed, err := r.codec.sealMessage(key, value)
	if err != nil {
		return err
	}
	return r.putObject(ctx, key, sealed, false)
}

func (r *Repository) readMessage(ctx context.Context, key string, value message) error {
	sealed, err := r.readObject(ctx, key, 0, -1)
	if err != nil {
		return err
	}
	if err := r.codec.openMessage(key, sealed, value); err != nil {
		return r.newCorruptError(key, err)
	}
	return nil
}

// listFinished omits temporary files.
func (r *Repository) listFinished(ctx context.Context, prefix string) ([]objectInfo, error) {
	objects, err := r.listObjects(ctx, prefix)
	return slices.DeleteFunc(objects, func(object objectInfo) bool { return strings.HasSuffix(object.key, temporarySuffix) }), err
}

// runForEach calls run for each item, Concurrency at a time, until one fails.
func runForEach[Item any](ctx context.Context, items []Item, run func(ctx context.Context, index int, item Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(Concurrency)
	for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index, items[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// NewManifestID returns an ID that sorts by time.
func NewManifestID(createTime time.Time) string {
	return createTime.UTC().Format("20060102-150405-") + strings.ToLower(rand.Text()[:6])
}

// ListManifests returns the readable manifests, oldest first, and the error of each corrupt one.
func (r *Repository) ListManifests(ctx context.Context) (manifests []*backuppb.Manifest, damage []error, err error) {
	objects, err := r.listFinished(ctx, manifestPrefix)
	if err != nil {
		return nil, nil, err
	}
	manifests, damage = make([]*backuppb.Manifest, len(objects)), make([]error, len(objects))
	err = runForEach(ctx, objects, func(ctx context.Context, index int, object objectInfo) error {
		manifest := &backuppb.Manifest{}
		switch err := r.readMessage(ctx, object.key, manifest); errkind.Of(err) {
		case errkind.None:
			manifests[index] = manifest
		case errkind.Corrupt:
			damage[index] = err
		case errkind.NotFound: // A prune has just deleted it.
		default:
			return err
		}
		return nil
	})
	manifests = slices.DeleteFunc(manifests, func(manifest *backuppb.Manifest) bool { return manifest == nil })
	slices.SortStableFunc(manifests, func(a, b *backuppb.Manifest) int { return cmp.Compare(a.UnixNano, b.UnixNano) })
	return manifests, slices.DeleteFunc(damage, func(err error) bool { return err == nil }), err
}

// PutManifest completes a backup whose blocks are stored, provided that lock has lasted.
func (r *Repository) PutManifest(ctx context.Context, lock *Lock, manifest *backuppb.Manifest) error {
	// The sync covers the packs of an interrupted backup that this one has adopted.
	if err := r.store.syncDirectory(packPrefix); err != nil {
		return r.describeError("sync", packPrefix, err)
	}
	if err := lock.Check(ctx); err != nil {
		return err
	}
	key := manifestPrefix + manifest.Id
	if err := r.putMessage(ctx, key, manifest); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	if err := lock.Check(ctx); err != nil {
		return errors.Join(err, r.deleteObject(ctx, key))
	}
	return nil
}

// DeleteManifests durably deletes backups.
func (r *Repository) DeleteManifests(ctx context.Context, manifests []*backuppb.Manifest) error {
	err := runForEach(ctx, manifests, func(ctx context.Context, _ int, manifest *backuppb.Manifest) error {
		return r.deleteObject(ctx, manifestPrefix+manifest.Id)
	})
	if err != nil || len(manifests) == 0 {
		return err
	}
	return r.describeError("sync", manifestPrefix, r.store.syncDirectory(manifestPrefix))
}
