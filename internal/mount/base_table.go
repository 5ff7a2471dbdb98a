package mount

import (
	"encoding/binary"
	"maps"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
)

const (
	// basesPerGeneration bounds the memory of a process that reads the whole tree. A name takes two entries, so it
	// keeps the bases of at least half this many of the names that it used last, and separately of as many scene files.
	basesPerGeneration = 200_000
	// baseSweepInterval is how often the tables of processes that have exited are dropped.
	baseSweepInterval     = 10 * time.Second
	maxWrittenDirectories = 1024
	maxSaveTimes          = 4096
)

// entryKey is a name in a directory. Unlike a path, it survives the renaming of that directory.
type entryKey struct {
	directory id.Identity
	name      string
}

func (d dentry) getKey() entryKey { return entryKey{d.parent.identity, d.name} }

// baseTable has the content that one process read last under each name, which its saves to that name replace.
// A nil table, that of an unknown process, stays empty.
type baseTable struct {
	mu sync.Mutex
	// generations are searched in order: recent names, older names, and scene files older than those.
	generations [3]map[entryKey]namespace.Base
	// lastWritten has, for each recently used directory, the name that the process saved last.
	lastWritten map[id.Identity]string
	// saveTimes has the time at which each of the process's recent saves changed a base.
	saveTimes map[entryKey]time.Time
}

func (t *baseTable) get(key entryKey) namespace.Base {
	if t == nil {
		return namespace.Base{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getLocked(key)
}

// followPath records that the process uses key by a path whose directory has pathHash. If that path led to another
// directory before, key inherits the base from there, so that replacing a whole directory does not evade the check.
func (t *baseTable) followPath(key entryKey, pathHash uint64, rules *namespace.SaveRules) {
	if t == nil {
		return
	}
	// The directory of a path is stored like a base, so that it is kept for as long as one.
	pathKey := entryKey{name: key.name}
	binary.BigEndian.PutUint64(pathKey.directory[8:], pathHash)
	t.mu.Lock()
	defer t.mu.Unlock()
	if previous := t.getLocked(pathKey).Identity; previous != key.directory && t.getLocked(key) == (namespace.Base{}) {
		if inherited := t.getLocked(entryKey{previous, key.name}); inherited != (namespace.Base{}) {
			t.setLocked(key, inherited, rules)
		}
	}
	t.setLocked(pathKey, namespace.Base{Identity: key.directory}, rules)
}

func (t *baseTable) getLocked(key entryKey) namespace.Base {
	for _, generation := range t.generations {
		if base, isKnown := generation[key]; isKnown {
			return base
		}
	}
	return namespace.Base{}
}

func (t *baseTable) set(key entryKey, base namespace.Base, rules *namespace.SaveRules) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recordSaveLocked(key)
	t.setLocked(key, base, rules)
}

// recordRead is set for content that a lookup which began at lookupTime found. It is ignored if another thread has
// saved since then, because the base would move backward and the process would conflict with itself.
func (t *baseTable) recordRead(key entryKey, base namespace.Base, lookupTime time.Time, rules *namespace.SaveRules) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !lookupTime.Before(t.saveTimes[key]) {
		t.setLocked(key, base, rules)
	}
}

func (t *baseTable) recordSaveLocked(key entryKey) {
	if t.saveTimes == nil || len(t.saveTimes) >= maxSaveTimes {
		t.saveTimes = make(map[entryKey]time.Time)
	}
	t.saveTimes[key] = time.Now()
}

func (t *baseTable) setLocked(key entryKey, base namespace.Base, rules *namespace.SaveRules) {
	if recent, older, scenes := t.generations[0], t.generations[1], t.generations[2]; len(recent) >= basesPerGeneration {
		for key, base := range older {
			if delete(scenes, key); len(scenes) < basesPerGeneration && rules.Classify(key.name) == namespace.RuleScene {
				scenes[key] = base
			}
		}
		clear(older)
		t.generations[0], t.generations[1] = older, recent
	}
	t.generations[0][key] = base
}

func (t *baseTable) delete(key entryKey) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, generation := range t.generations {
		delete(generation, key)
	}
	delete(t.saveTimes, key)
	if t.lastWritten[key.directory] == key.name {
		delete(t.lastWritten, key.directory)
	}
}

// advance records that the process has itself taken the file under key from the content previous to next.
func (t *baseTable) advance(key entryKey, previous, next namespace.Base, hasOtherNames bool) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lastWritten == nil || len(t.lastWritten) >= maxWrittenDirectories {
		t.lastWritten = make(map[id.Identity]string)
	}
	t.lastWritten[key.directory] = key.name
	for _, generation := range t.generations {
		if generation[key] == previous {
			generation[key] = next
			t.recordSaveLocked(key)
		}
		if !hasOtherNames {
			continue
		}
		for otherKey, base := range generation {
			if base == previous {
				generation[otherKey] = next
			}
		}
	}
}

// findTemporaryFile returns the file that the process saved last beside scene, if that is named after scene.
func (t *baseTable) findTemporaryFile(scene entryKey) (temporary entryKey, isFound bool) {
	if t == nil {
		return entryKey{}, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	name, isFound := t.lastWritten[scene.directory]
	return entryKey{scene.directory, name}, isFound && name != scene.name && strings.Contains(name, strings.TrimSuffix(scene.name, path.Ext(scene.name)))
}

// processKey distinguishes a process from a later one with the same ID.
type processKey struct {
	id        uint32
	startTime uint64
}

// baseRegistry has the base table of each live process that used the mount. The zero value is empty.
type baseRegistry struct {
	mu     sync.Mutex
	tables map[processKey]*baseTable // nil while no sweep is scheduled
}

func (r *baseRegistry) getTable(processID uint32) *baseTable {
	startTime, err := process.ReadStartTime(processID)
	if err != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tables == nil {
		r.tables = make(map[processKey]*baseTable)
		time.AfterFunc(baseSweepInterval, r.sweep)
	}
	key := processKey{processID, startTime}
	if r.tables[key] == nil {
		r.tables[key] = &baseTable{generations: [3]map[entryKey]namespace.Base{{}, {}, {}}}
	}
	return r.tables[key]
}

func (r *baseRegistry) sweep() {
	r.mu.Lock()
	exited := maps.Clone(r.tables)
	r.mu.Unlock()
	maps.DeleteFunc(exited, func(key processKey, _ *baseTable) bool { return !process.HasExited(key.id, key.startTime) })
	r.mu.Lock()
	defer r.mu.Unlock()
	for key := range exited {
		delete(r.tables, key)
	}
	if len(r.tables) == 0 {
		r.tables = nil
	} else {
		time.AfterFunc(baseSweepInterval, r.sweep)
	}
}
