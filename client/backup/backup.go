// Package backup copies a tree, with its snapshots, to an encrypted destination outside the cluster, and restores it into any cluster.
//
// The calling process reads and writes the destination, and the key never reaches a peer. Create and Restore need a client of root, or
// of the peer's own user. List, Verify and Prune need no cluster. docs/backup.md is the manual.
package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// The classes of error besides those of package client, for errors.Is.
var (
	// ErrWrongKey means that the key file is not that of the destination.
	ErrWrongKey = repository.ErrWrongKey
	// ErrLocked means that a prune is running, or that another operation keeps a prune from starting.
	ErrLocked error = errkind.WouldBlock
	// ErrCorrupt means that something is missing or corrupt. If files are affected, the error is a *DamageError.
	ErrCorrupt error = errkind.Corrupt
)

// Destination is where backups are stored.
type Destination struct {
	// Name is a directory, or s3://BUCKET/PREFIX. S3 takes its endpoint, region and credentials from the AWS SDK's environment
	// variables and files, such as AWS_ENDPOINT_URL and AWS_ACCESS_KEY_ID.
	Name string
	// KeyFile has one age identity.
	KeyFile string
}

// ProgressFunc receives the files and bytes that were processed since its last call. It is called concurrently, and may be nil.
type ProgressFunc func(fileCount, byteCount int64)

func (p ProgressFunc) report(fileCount, byteCount int64) {
	if p != nil {
		p(fileCount, byteCount)
	}
}

// Info describes one backup.
type Info struct {
	ID   string
	Time time.Time
	Path string
	// CommitIndex is that of the cluster that was backed up.
	CommitIndex client.CommitIndex
	// FileCount excludes directories, and the files that only snapshots have.
	FileCount int64
	Snapshots []string
	// AddedBytes is what the run that completed the backup has written to the destination.
	AddedBytes int64
	// LostFileCount files lack a block, which the cluster had lost.
	LostFileCount int64
}

func newInfo(manifest *backuppb.Manifest) Info {
	return Info{ID: manifest.Id, Time: time.Unix(0, manifest.UnixNano), Path: string(manifest.Path), CommitIndex: client.CommitIndex(manifest.Tree.CommitIndex),
		FileCount: countFiles(getTop(manifest.Tree)), Snapshots: sliceutil.Map(manifest.Snapshots, (*backuppb.Snapshot).GetName),
		AddedBytes: manifest.AddedBytes, LostFileCount: manifest.LostFileCount}
}

// List returns the backups, oldest first. If some are corrupt, it returns the others together with ErrCorrupt.
func List(ctx context.Context, destination Destination) ([]Info, error) {
	store, err := repository.Open(ctx, destination.Name, destination.KeyFile)
	if err != nil {
		return nil, err
	}
	manifests, damage, err := store.ListManifests(ctx)
	if err != nil {
		return nil, err
	}
	return sliceutil.Map(manifests, newInfo), errors.Join(damage...)
}

// findManifest returns the backup with backupID. damage is that of the other manifests.
func findManifest(store *repository.Repository, manifests []*backuppb.Manifest, damage []error, backupID string) (*backuppb.Manifest, error) {
	if index := slices.IndexFunc(manifests, func(manifest *backuppb.Manifest) bool { return manifest.Id == backupID }); index >= 0 {
		return manifests[index], nil
	} else if len(damage) > 0 {
		return nil, fmt.Errorf("no readable backup has the ID %q: %w", backupID, errors.Join(damage...))
	}
	return nil, errkind.NotFound.Errorf("%q has no backup with the ID %q; `pumalo backup list` shows the IDs", store.Name, backupID)
}

// putCatalog tells the cluster which backups the destination has, for its status and purges.
func putCatalog(ctx context.Context, peer backuppb.Connection, store *repository.Repository, manifests []*backuppb.Manifest, mayCreate bool) error {
	catalog := &backuppb.Catalog{Id: store.ID, Destination: []byte(store.Name), Backups: sliceutil.Map(manifests, func(manifest *backuppb.Manifest) *backuppb.CatalogEntry {
		return &backuppb.CatalogEntry{Id: manifest.Id, Path: manifest.Path, UnixNano: manifest.UnixNano, ClusterId: manifest.ClusterId, IsIncomplete: manifest.LostFileCount > 0}
	})}
	return peer.Call(ctx, backuppb.PutCatalogMethod, &backuppb.PutCatalogRequest{Catalog: catalog, MayCreate: mayCreate}, &localapipb.Empty{})
}

// splitPath returns the names of a clean path.
func splitPath(treePath string) []string {
	return strings.FieldsFunc(treePath, func(character rune) bool { return character == '/' })
}

// isWithin reports whether the clean path inner is outer, or below it.
func isWithin(inner, outer string) bool {
	return strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}
