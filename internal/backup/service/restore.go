package service

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A restore builds each snapshot's tree in turn, and last the current one, in a directory that only the caller can enter. A hidden
// attribute marks that as unfinished. In the commit of a snapshot, a second one has the mode and the owner that the snapshot shows.
const (
	// restoreAuthor tells the versions that a restore may replace from those that an administrator has saved meanwhile.
	restoreAuthor = "backup-restore"
	closedMode    = 0o700
	parentMode    = 0o755
)

type marker struct {
	Source string `json:"source"`
	Salt   []byte `json:"salt"`
	Token  string `json:"token"`
	UID    uint32 `json:"uid"`
}

func findMarker(root *version.Root) (found marker) {
	for _, xattr := range root.Xattrs {
		if xattr.Name == version.RestoreXattrName {
			_ = json.Unmarshal(xattr.Value, &found) // A malformed one matches no restore.
		}
	}
	return found
}

func (m marker) addTo(root *version.Root) {
	value, _ := json.Marshal(m) // Numbers, bytes and strings always encode.
	root.AddXattr(version.RestoreXattrName, value)
}

// closeDirectory is a namespace.AttributeEdit.
func (m marker) closeDirectory(_ *namespace.Credentials, root *version.Root) error {
	root.Mode, root.UID, root.Xattrs = closedMode, m.UID, nil
	m.addTo(root)
	return nil
}

func newRestoreCredentials() *namespace.Credentials {
	return &namespace.Credentials{User: restoreAuthor}
}

// decodeTemplate drops the attributes that describe the former cluster.
func decodeTemplate(block []byte) (*version.Root, error) {
	template, err := version.DecodeRoot(block)
	if err != nil {
		return nil, err
	}
	template.DropLineage()
	template.DropRestoreXattrs()
	return template, nil
}

func copyAttributes(template *version.Root) namespace.AttributeEdit {
	return func(_ *namespace.Credentials, root *version.Root) error {
		root.Mode, root.UID, root.GID, root.Xattrs = template.Mode, template.UID, template.GID, template.Xattrs
		root.AccessTime, root.ModifyTime = template.AccessTime, template.ModifyTime
		return nil
	}
}

// OpenRestore creates the request's directory, or takes over an empty one, or one with an unfinished restore of the same source.
func (s *Service) OpenRestore(ctx context.Context, caller *namespace.Credentials, request *backuppb.OpenRestoreRequest) (*backuppb.OpenRestoreResponse, error) {
	if !s.tree.Ring.HasFeed() { // That starts at the same format level, and proves that every member has reached it.
		return nil, errkind.Unsupported.Errorf("a restore needs format level 4; `pumalo ring nodes` shows the nodes to upgrade or revoke, after which the level rises by itself")
	}
	if request.RequiresAcls {
		if err := s.Namespace.ACLs.RequireEnabled(ctx); err != nil {
			return nil, fmt.Errorf("the backup is of a cluster with ACLs: %w", err)
		}
	}
	current, err := s.tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	treePath, err := s.Namespace.FindCanonicalPath(ctx, current, &namespace.Credentials{PathConditions: caller.PathConditions}, string(request.Path), true)
	if err != nil {
		return nil, err
	}
	response := &backuppb.OpenRestoreResponse{Path: []byte(treePath)}
	snapshots, err := s.history.ListCurrentSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range snapshots {
		response.SnapshotNames = append(response.SnapshotNames, snapshot.Name)
	}
	_, _, err = s.Namespace.Update(ctx, newRestoreCredentials(), func(change *namespace.Change) error {
		top, err := createDirectories(ctx, change, treePath, request.Parents)
		if err != nil {
			return err
		}
		opened := findMarker(top.Root)
		switch response.IsResumed = opened.Source == request.Source && opened.Source != ""; {
		case response.IsResumed:
		case top.Root.Content.Size == 0:
			opened = marker{Source: request.Source, Salt: []byte(rand.Text())}
		case opened.Source != "":
			return errkind.Exists.Errorf("it has an unfinished restore of %s; repeat that one, or remove it", opened.Source)
		default:
			return errkind.Exists.Errorf("it is not empty, and a restore overwrites nothing")
		}
		opened.Token, opened.UID = rand.Text(), caller.UID
		response.Session = &backuppb.RestoreSession{Directory: top.Identity[:], Salt: opened.Salt, Token: opened.Token}
		return change.Modify(ctx, top, opened.closeDirectory)
	})
	if err != nil {
		return nil, fmt.Errorf("%q: %w", treePath, err)
	}
	return response, nil
}

// createDirectories returns the directory at treePath. A missing parent gets its attributes from parents, which starts with the innermost.
func createDirectories(ctx context.Context, change *namespace.Change, treePath string, parents [][]byte) (tree.Node, error) {
	directory, err := change.Load(ctx, id.RootIdentity)
	names := strings.FieldsFunc(treePath, func(character rune) bool { return character == '/' })
	for ; err == nil && len(names) > 0; names = names[1:] {
		var target namespace.Location
		if target, err = change.Lookup(ctx, directory, names[0]); err != nil || target.Node.Exists() {
			directory = target.Node
			continue
		}
		template := &version.Root{Mode: parentMode, AccessTime: change.GetTime(), ModifyTime: change.GetTime()}
		if distance := len(names) - 2; distance >= 0 && distance < len(parents) {
			if template, err = decodeTemplate(parents[distance]); err != nil {
				break
			}
		}
		directory, err = change.Create(ctx, target, &version.Root{Identity: id.NewIdentity(), Kind: version.KindDirectory}, copyAttributes(template))
	}
	if err == nil && !directory.IsDirectory() {
		err = errkind.Exists.Errorf("it is a %s, and a restore overwrites nothing", directory.Root.Kind)
	}
	return directory, err
}

// session is a RestoreSession that has not been taken over.
type session struct {
	*backuppb.RestoreSession
	top    id.Identity
	marker marker
}

func (s *Service) checkSession(ctx context.Context, message *backuppb.RestoreSession) (opened session, err error) {
	opened.RestoreSession = message
	if opened.top, err = id.IdentityFromBytes(message.GetDirectory()); err != nil {
		return opened, err
	}
	err = s.tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		top, err := snapshot.Load(ctx, opened.top)
		if err != nil {
			return err
		}
		opened.marker, err = opened.checkTop(top)
		return err
	})
	return opened, err
}

func (s session) checkTop(top tree.Node) (marker, error) {
	if !top.Exists() || findMarker(top.Root).Token != s.Token {
		return marker{}, errkind.Stale.Errorf("the directory of the restore was removed, or another restore has taken it over")
	}
	return findMarker(top.Root), nil
}

// editTop returns the index of its commit.
func (s *Service) editTop(ctx context.Context, opened session, edit namespace.AttributeEdit) (id.CommitIndex, error) {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	_, commit, err := s.Namespace.Update(ctx, newRestoreCredentials(), func(change *namespace.Change) error {
		top, err := change.Load(ctx, opened.top)
		if err == nil {
			_, err = opened.checkTop(top)
		}
		if err != nil {
			return err
		}
		return change.Modify(ctx, top, edit)
	})
	return commit.Index, err
}

// FinishTree creates the request's snapshot, or else sets the quotas and save rules and opens the directory for good.
// It limits each of its steps itself.
func (s *Service) FinishTree(ctx context.Context, caller *namespace.Credentials, request *backuppb.FinishTreeRequest) (*backuppb.FinishTreeResponse, error) {
	stepContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	template, err := decodeTemplate(request.Attributes)
	if err != nil {
		return nil, err
	}
	opened, err := s.checkSession(stepContext, request.Session)
	if err == nil && !request.IsPartial {
		err = s.removeDisplaced(ctx, opened)
	}
	if err != nil {
		return nil, err
	}
	response := &backuppb.FinishTreeResponse{}
	if request.Snapshot != nil {
		err = s.createSnapshot(ctx, opened, template, request.Snapshot)
		if kind := errkind.Of(err); kind == errkind.Exists || kind == errkind.TooLarge || kind == errkind.Invalid {
			response.SnapshotRefusal, err = err.Error(), nil
		}
		return response, err
	}
	if err := s.restoreSettings(ctx, caller, request, response); err != nil {
		return nil, err
	}
	index, err := s.editTop(ctx, opened, copyAttributes(template))
	response.CommitIndex = uint64(index)
	return response, err
}

func (s *Service) removeDisplaced(ctx context.Context, opened session) (err error) {
	for isComplete := false; err == nil && !isComplete; {
		stepContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
		_, isComplete, err = bulk.RemoveSubtree(stepContext, s.Namespace, newRestoreCredentials(),
			namespace.Entry{Directory: opened.top, Name: opened.getDisplacedName()}, opened.getDisplacedIdentity())
		cancel()
	}
	if errkind.Of(err) == errkind.NotFound {
		return nil
	}
	return err
}

func (s *Service) findPath(ctx context.Context, directory id.Identity) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	current, err := s.tree.Pin(ctx)
	if err != nil {
		return "", err
	}
	return current.FindPath(ctx, directory)
}

func (s *Service) createSnapshot(ctx context.Context, opened session, template *version.Root, described *backuppb.Snapshot) error {
	topPath, err := s.findPath(ctx, opened.top)
	if err != nil {
		return err
	}
	closed := *template
	closed.Mode, closed.UID = closedMode, opened.marker.UID
	closed.SetPastPermissions(template.Mode, template.UID)
	opened.marker.addTo(&closed)
	index, err := s.editTop(ctx, opened, copyAttributes(&closed))
	if err == nil { // The commits between two trees stay private in the history too.
		_, err = s.editTop(ctx, opened, opened.marker.closeDirectory)
	}
	if err != nil {
		return err
	}
	release, err := s.Namespace.PinPastIndex(index)
	if err != nil {
		return err
	}
	defer release()
	creator := &namespace.Credentials{UID: described.Uid, User: string(described.Author)}
	if len(described.Groups) > 0 {
		creator.GID, creator.Groups = described.Groups[0], described.Groups[1:]
	}
	var timeToLive time.Duration
	if described.ExpiryUnixSeconds != 0 {
		timeToLive = max(time.Unix(described.ExpiryUnixSeconds, 0).Sub(s.tree.Now()), time.Second)
	}
	request := history.Request{Credentials: newRestoreCredentials(), Path: path.Join(topPath, string(described.Path)), StepTimeout: namespace.DefaultTimeout}
	_, err = s.history.RecreateSnapshot(ctx, request,
		history.Snapshot{Name: strings.Clone(described.Name), Index: index, Creator: creator, CreateTime: time.Unix(0, described.CreateUnixNano)}, timeToLive)
	return err
}

// restoreSettings keeps the quotas and save rules that the cluster has.
func (s *Service) restoreSettings(ctx context.Context, caller *namespace.Credentials, request *backuppb.FinishTreeRequest, response *backuppb.FinishTreeResponse) error {
	stepContext, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	if len(request.SaveRules) > 0 {
		err := s.Namespace.CreateSaveRulesRecord(stepContext, request.SaveRules)
		if response.HasSetSaveRules = err == nil; err != nil && errkind.Of(err) != errkind.Stale {
			return err
		}
	}
	existing, err := s.Quotas.ListDirectories(stepContext)
	if err != nil {
		return err
	}
	for _, limit := range request.Quotas {
		directory, err := id.IdentityFromBytes(limit.Directory)
		if err != nil {
			return err
		}
		directoryPath, err := s.findPath(ctx, directory)
		if errkind.Of(err) == errkind.NotFound || slices.Contains(existing, directory) {
			continue
		} else if err == nil {
			_, err = s.Quotas.SetQuota(ctx, &namespace.Credentials{UID: caller.UID, User: caller.User}, directoryPath, limit.LimitBytes)
		}
		if err != nil {
			return fmt.Errorf("restore the quota of %q: %w", directoryPath, err)
		}
		response.QuotaCount++
	}
	return nil
}
