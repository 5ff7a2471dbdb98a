package namespace

import (
	"context"
	"encoding/json"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	saveRulesKey           = "setting/save-rules"
	saveRulesFormatVersion = 1
	// saveRulesLifetime is how long a changed setting takes to reach every peer.
	saveRulesLifetime = 10 * time.Second
	maxPatternCount   = 128
)

// SaveRules is the cluster setting that says how strictly the saves of a file name are checked. Patterns are those
// of path.Match, and match the name without regard to case.
type SaveRules struct {
	// ScenePatterns name files for which a process's own save counts as a read, and which it may not rename away or
	// unlink after someone else has saved them.
	ScenePatterns []string `json:"scene_patterns"`
	// DescriptorOnlyPatterns name files whose saves are checked only against the version that the descriptor opened.
	// They take precedence.
	DescriptorOnlyPatterns []string `json:"descriptor_only_patterns"`
	// LogPatterns name files whose sequential writes are appends, as if they were opened with O_APPEND. Scene
	// patterns take precedence.
	LogPatterns []string `json:"log_patterns"`
}

// saveRulesValue is the value of the ring record; see docs/formats/records.md.
type saveRulesValue struct {
	FormatVersion int `json:"format_version"`
	SaveRules
}

// SaveRule is the rule for one file name.
type SaveRule uint8

// The save rules.
const (
	RuleDefault SaveRule = iota
	RuleScene
	RuleDescriptorOnly
	RuleLog
)

var defaultSaveRules = SaveRules{
	ScenePatterns: []string{
		"*.blend", "*.c4d", "*.hip", "*.hiplc", "*.hipnc", "*.katana", "*.kra", "*.ma", "*.max", "*.mb", "*.nk", "*.psd", "*.spp",
		"*.usd", "*.usda", "*.usdc", "*.ztl",
	},
	// git locks its index, and deliberately overwrites a version in which another git only refreshed file times.
	DescriptorOnlyPatterns: []string{"index"},
	LogPatterns:            []string{"*.err", "*.log", "*.stderr", "*.stdout", "slurm-*.out"},
}

// Classify returns the rule for a file name.
func (r *SaveRules) Classify(name string) SaveRule {
	switch name = strings.ToLower(name); {
	case matchesAny(r.DescriptorOnlyPatterns, name):
		return RuleDescriptorOnly
	case matchesAny(r.ScenePatterns, name):
		return RuleScene
	case matchesAny(r.LogPatterns, name):
		return RuleLog
	}
	return RuleDefault
}

func matchesAny(patterns []string, lowerCaseName string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		pattern = strings.ToLower(pattern)
		// Every open comes here, and path.Match is slow to refuse a suffix.
		if suffix := pattern[strings.LastIndexAny(pattern, `*?]\`)+1:]; !strings.HasSuffix(lowerCaseName, suffix) {
			return false
		}
		isMatch, _ := path.Match(pattern, lowerCaseName)
		return isMatch
	})
}

// saveRulesRefreshTimeout is how long a caller reads the rules ahead of their expiry.
const saveRulesRefreshTimeout = 200 * time.Millisecond

type loadedRules struct {
	rules *SaveRules
	time  time.Time
}

type ruleCache struct {
	loaded       atomic.Pointer[loadedRules]
	isRefreshing atomic.Bool
}

// GetCachedSaveRules returns the rules that this peer loaded last, without a network call.
func (n *Namespace) GetCachedSaveRules() *SaveRules {
	if loaded := n.rules.loaded.Load(); loaded != nil {
		return loaded.rules
	}
	return &defaultSaveRules
}

// GetSaveRules returns the cluster's rules as they were at most ten seconds ago.
func (n *Namespace) GetSaveRules(ctx context.Context) (*SaveRules, error) {
	if loaded := n.rules.loaded.Load(); loaded != nil && time.Since(loaded.time) < saveRulesLifetime {
		// Otherwise every thread of a busy peer would read them at their expiry.
		if time.Since(loaded.time) > saveRulesLifetime*4/5 && n.rules.isRefreshing.CompareAndSwap(false, true) {
			defer n.rules.isRefreshing.Store(false)
			refreshCtx, cancel := context.WithTimeout(ctx, saveRulesRefreshTimeout)
			defer cancel()
			if rules, err := n.ReadSaveRules(refreshCtx); err == nil {
				return rules, nil
			}
		}
		return loaded.rules, nil
	}
	return n.ReadSaveRules(ctx)
}

// ReadSaveRules returns the cluster's current rules.
func (n *Namespace) ReadSaveRules(ctx context.Context) (*SaveRules, error) {
	start := time.Now()
	records, err := n.Tree.Ring.ReadRecords(ctx, []string{saveRulesKey})
	if err != nil {
		return nil, err
	}
	rules := &defaultSaveRules
	if records[0].Revision != 0 {
		// A record without log patterns has the default ones.
		value := saveRulesValue{SaveRules: SaveRules{LogPatterns: slices.Clone(defaultSaveRules.LogPatterns)}}
		if err := json.Unmarshal(records[0].Value, &value); err != nil {
			return nil, errkind.Corrupt.Errorf("decode the save rules: %w", err)
		}
		if err := records[0].CheckFormatVersion(value.FormatVersion, saveRulesFormatVersion); err != nil {
			return nil, err
		}
		rules = &value.SaveRules
	}
	n.rules.loaded.Store(&loadedRules{rules: rules, time: start})
	return rules, nil
}

// ReadSaveRulesRecord returns the value of the rules' ring record, which is empty while the defaults apply.
func (n *Namespace) ReadSaveRulesRecord(ctx context.Context) ([]byte, error) {
	records, err := n.Tree.Ring.ReadRecords(ctx, []string{saveRulesKey})
	if err != nil {
		return nil, err
	}
	return records[0].Value, nil
}

// CreateSaveRulesRecord stores a result of ReadSaveRulesRecord. It fails with errkind.Stale if the cluster has rules of its own.
func (n *Namespace) CreateSaveRulesRecord(ctx context.Context, value []byte) error {
	defer n.rules.loaded.Store(nil)
	return n.commitRecords(ctx, pointer.RecordWrite{Key: saveRulesKey, Value: value})
}

// SetSaveRules replaces the cluster's rules. The caller checks that the user is an administrator.
func (n *Namespace) SetSaveRules(ctx context.Context, rules SaveRules) error {
	patterns := slices.Concat(rules.ScenePatterns, rules.DescriptorOnlyPatterns, rules.LogPatterns)
	if len(patterns) > maxPatternCount {
		return errkind.Invalid.Errorf("%d patterns were given; the limit is %d", len(patterns), maxPatternCount)
	}
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || len(pattern) > MaxNameLength || strings.Contains(pattern, "/") {
			return errkind.Invalid.Errorf("%q is not a file name pattern such as *.blend", pattern)
		}
	}
	rules.LogPatterns = append([]string{}, rules.LogPatterns...) // An empty list is stored, so that it overrides the default.
	value, err := json.Marshal(saveRulesValue{FormatVersion: saveRulesFormatVersion, SaveRules: rules})
	if err != nil {
		return err
	}
	defer n.rules.loaded.Store(nil)
	return n.commitRecords(ctx, pointer.RecordWrite{Key: saveRulesKey, ExpectedRevision: pointer.AnyRevision, Value: value})
}
