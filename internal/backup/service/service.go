// Package service is a peer's side of backups and restores. The caller's process has the destination and the key; the peer only
// reads past trees and drafts restored entries. It checks no permissions, so its caller must admit only administrators.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	listPageSize = 4096
	// maxChangedDirectories bounds one response.
	maxChangedDirectories = 1 << 20
)

// Config holds the dependencies of a Service.
type Config struct {
	Namespace *namespace.Namespace
	Fetch     retention.FetchFunc
	Quotas    *quota.Service
}

// Service has no state of its own, and is safe for concurrent use.
type Service struct {
	Config
	tree    *tree.Tree
	history *history.History
}

// New returns the Service of a peer.
func New(config Config) *Service {
	return &Service{Config: config, tree: config.Namespace.Tree, history: history.New(history.Config{Namespace: config.Namespace})}
}

// openTree takes zero for the current tree.
func (s *Service) openTree(ctx context.Context, index uint64) (*tree.Snapshot, error) {
	if index == 0 {
		return s.tree.Pin(ctx)
	}
	return s.tree.At(id.CommitIndex(index)), nil
}

// DescribeCluster returns the manifest of a backup of the directory at treePath, without its ID, its cluster ID and the chains of its trees.
func (s *Service) DescribeCluster(ctx context.Context, credentials *namespace.Credentials, treePath string) (*backuppb.Manifest, error) {
	// Everything else is read before the commit index, which therefore includes the last purge and follows each snapshot.
	erasures, err := s.tree.Ring.ReadRecords(ctx, []string{pointer.ErasureKey})
	if err != nil {
		return nil, err
	}
	manifest := &backuppb.Manifest{RingId: s.tree.Ring.GetRingID()}
	if erasures[0].Revision != 0 {
		manifest.PurgeUnixNano = erasures[0].Time.UnixNano()
	}
	if manifest.SaveRules, err = s.Namespace.ReadSaveRulesRecord(ctx); err != nil {
		return nil, err
	}
	if manifest.UsesAcls, err = s.Namespace.ACLs.ReadEnabled(ctx); err != nil {
		return nil, err
	}
	table, err := s.Namespace.Policy.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	for directory, limit := range table.ListQuotas() {
		manifest.Quotas = append(manifest.Quotas, &backuppb.Quota{Directory: directory[:], LimitBytes: limit.LimitBytes})
	}
	if manifest.Snapshots, err = s.listSnapshots(ctx); err != nil {
		return nil, err
	}
	current, err := s.tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	location, err := s.Namespace.ResolveAt(ctx, current, credentials, treePath, true)
	if err != nil {
		return nil, err
	}
	if err := tree.RequireDirectory(location.Node); err != nil {
		return nil, fmt.Errorf("%q: %w", treePath, err)
	}
	canonicalPath, err := current.FindPath(ctx, location.Node.Identity)
	manifest.Path, manifest.Tree, manifest.UnixNano = []byte(canonicalPath), &backuppb.Tree{CommitIndex: uint64(current.GetIndex())}, s.tree.Now().UnixNano()
	return manifest, err
}

// listSnapshots omits that of the ring's backup, and orders the others by commit index.
func (s *Service) listSnapshots(ctx context.Context) (encoded []*backuppb.Snapshot, err error) {
	snapshots, err := s.history.ListCurrentSnapshots(ctx)
	for _, snapshot := range snapshots {
		described := &backuppb.Snapshot{Name: snapshot.Name, Path: []byte(snapshot.Path), CommitIndex: uint64(snapshot.Index),
			CreateUnixNano: snapshot.CreateTime.UnixNano(), Uid: snapshot.UID, Author: []byte(snapshot.Author)}
		if snapshot.Creator != nil {
			described.Groups = append([]uint32{snapshot.Creator.GID}, snapshot.Creator.Groups...)
		}
		if !snapshot.ExpiryTime.IsZero() {
			described.ExpiryUnixSeconds = snapshot.ExpiryTime.Unix()
		}
		if "snapshot/"+snapshot.Name != pointer.BackupSnapshotKey {
			encoded = append(encoded, described)
		}
	}
	slices.SortStableFunc(encoded, func(a, b *backuppb.Snapshot) int { return cmp.Compare(a.CommitIndex, b.CommitIndex) })
	return encoded, err
}

// PinTree returns the chain of a path, in which it follows no symlink, and retains its commit index until release is called. The
// result is nil if the path did not exist. It fails with errkind.Expired if the path is no longer retained.
func (s *Service) PinTree(ctx context.Context, request *backuppb.PathRequest) (pinned *backuppb.Tree, release func(), err error) {
	snapshot := s.tree.At(id.CommitIndex(request.CommitIndex))
	if release, err = s.Namespace.PinPastIndex(snapshot.GetIndex()); err != nil {
		return nil, nil, err
	}
	node, err := snapshot.Load(ctx, id.RootIdentity)
	pinned = &backuppb.Tree{CommitIndex: request.CommitIndex}
	for names, name := strings.FieldsFunc(string(request.Path), func(character rune) bool { return character == '/' }), ""; err == nil && node.Exists(); {
		if node.IsLost() {
			err = fmt.Errorf("%q: %w", request.Path, tree.NewLostError())
			break
		}
		entry := newEntry(name, node.Identity, node.Pointer.Version, node.IsDirectory())
		if pinned.Chain = append(pinned.Chain, entry); node.IsDirectory() {
			entry.Attributes = encodeAttributes(node.Root)
		}
		if len(names) == 0 {
			return pinned, release, nil
		} else if !node.IsDirectory() {
			break
		}
		name, names = names[0], names[1:]
		node, err = snapshot.Lookup(ctx, node, name)
	}
	release()
	return nil, nil, err
}

func newEntry(name string, identity id.Identity, named id.Version, isDirectory bool) *backuppb.Entry {
	return &backuppb.Entry{Name: []byte(name), Identity: identity[:], Version: named[:], IsDirectory: isDirectory}
}

// encodeAttributes returns the root block of a directory without any of its names.
func encodeAttributes(directory *version.Root) []byte {
	return (&version.Root{Kind: version.KindDirectory, Mode: directory.Mode, UID: directory.UID, GID: directory.GID, Xattrs: directory.Xattrs,
		AccessTime: directory.AccessTime, ModifyTime: directory.ModifyTime, ChangeTime: directory.ChangeTime, Author: directory.Author, Host: directory.Host}).Encode()
}

// List returns one page of a directory, without purged entries and staging directories. It reads no file's root. A directory that
// does not exist is empty.
func (s *Service) List(ctx context.Context, request *backuppb.ListRequest) (*backuppb.ListResponse, error) {
	snapshot, err := s.openTree(ctx, request.CommitIndex)
	if err != nil {
		return nil, err
	}
	directory, err := s.loadDirectory(ctx, snapshot, request)
	if err != nil || !directory.IsDirectory() {
		return &backuppb.ListResponse{IsLost: !directory.Pointer.Version.IsZero()}, err
	}
	response := &backuppb.ListResponse{Attributes: encodeAttributes(directory.Root)}
	entries, err := s.tree.Versions.ListEntries(ctx, directory.Root.Content, string(request.After), listPageSize)
	if response.IsLost = errors.Is(err, version.ErrLost); response.IsLost {
		return response, nil
	} else if err != nil || len(entries) == 0 {
		return response, tree.ClassifyBlockError(err)
	}
	if len(entries) == listPageSize {
		response.NextAfter = []byte(entries[len(entries)-1].Name)
	}
	identities := make([]id.Identity, len(entries))
	for index, entry := range entries {
		identities[index] = entry.Identity
	}
	pointers, err := s.tree.Ring.ReadAt(ctx, snapshot.GetIndex(), identities)
	for index, named := range pointers {
		entry := entries[index]
		isDirectory := entry.Kind == version.KindDirectory
		if named != pointer.Purged && (!isDirectory || !bulk.IsStagingName(entry.Name)) {
			response.Entries = append(response.Entries, newEntry(entry.Name, entry.Identity, named.Version, isDirectory))
		}
	}
	return response, err
}

func (s *Service) loadDirectory(ctx context.Context, snapshot *tree.Snapshot, request *backuppb.ListRequest) (tree.Node, error) {
	identity, err := id.IdentityFromBytes(request.Identity)
	if err != nil {
		return tree.Node{}, err
	}
	if hash, err := id.HashFromBytes(request.Version); err == nil && hash != (id.Hash{}) {
		roots, err := s.tree.LoadSurvivingRoots(ctx, []id.Version{id.Version(hash)})
		if err != nil {
			return tree.Node{}, err
		}
		return tree.Node{Identity: identity, Pointer: pointer.Pointer{Version: id.Version(hash)}, Root: roots[0].GetPastRoot()}, nil
	}
	nodes, err := snapshot.LoadSurviving(ctx, []id.Identity{identity})
	if err != nil {
		return tree.Node{}, err
	}
	return nodes[0], nil
}

// ReadChanges reports nothing as known if the change feed cannot answer.
func (s *Service) ReadChanges(ctx context.Context, request *backuppb.ChangesRequest) *backuppb.ChangedDirectories {
	from, to := id.CommitIndex(request.FromIndex), id.CommitIndex(request.ToIndex)
	changed := &backuppb.ChangedDirectories{}
	if delta, err := changefeed.ReadDelta(ctx, s.tree, min(from, to), max(from, to)); err == nil {
		directories, isKnown := delta.ListContaining()
		changed.IsKnown = isKnown && len(directories) <= maxChangedDirectories
		for index := 0; changed.IsKnown && index < len(directories); index++ {
			changed.Identities = append(changed.Identities, directories[index][:])
		}
	}
	return changed
}

// FetchBlocks adds nothing to the caches.
func (s *Service) FetchBlocks(ctx context.Context, request *backuppb.ByteStrings) (*backuppb.ByteStrings, error) {
	hashes, err := decodeAll(request.Values, id.HashFromBytes)
	if err != nil {
		return nil, err
	}
	blocks, err := s.Fetch(ctx, hashes)
	return &backuppb.ByteStrings{Values: blocks}, err
}

func decodeAll[Value any](encoded [][]byte, decode func([]byte) (Value, error)) (values []Value, err error) {
	values = make([]Value, len(encoded))
	for index := 0; err == nil && index < len(encoded); index++ {
		if values[index], err = decode(encoded[index]); err != nil {
			err = errkind.Invalid.Errorf("value %d of the request: %w", index, err)
		}
	}
	return values, err
}
