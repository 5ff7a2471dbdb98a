package verdict

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/test/robustness/history"
	"github.com/pumalo/pumalo/test/robustness/model"
)

// searchTimeout limits the search for one key. Exceeding it is a violation, because nothing was proved.
const searchTimeout = time.Minute

// collectRegisters returns the operations on each path, with those that listings and audits imply.
func collectRegisters(operations []*history.Operation) map[string][]*history.Operation {
	registers := groupByKey(operations, history.Read, history.Stat, history.Exists, history.Probe, history.Swap, history.Rename, history.Write, history.Remove)
	addRead := func(source history.Operation, key string, exists bool) {
		source.Kind, source.Key, source.Value = history.Read, key, history.Absent
		if exists {
			source.Kind = history.Exists
		}
		registers[key] = append(registers[key], &source)
	}
	for _, listing := range selectKinds(operations, history.List) {
		for index := range history.ListedEntryCount {
			addRead(*listing, history.FormatEntryKey(listing.Key, index), listing.Value&(1<<index) != 0)
		}
	}
	for _, audit := range selectKinds(operations, history.Audit) {
		for key, register := range registers {
			if !slices.ContainsFunc(register, func(operation *history.Operation) bool { return operation.Client == audit.Client }) {
				addRead(*audit, key, false)
			}
		}
	}
	return registers
}

func checkLinearizability(registers map[string][]*history.Operation, evidenceDirectory string) (details []string) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for key, register := range registers {
		group.Go(func() error {
			if detail := checkRegister(key, model.Convert(register), evidenceDirectory); detail != "" {
				mu.Lock()
				defer mu.Unlock()
				details = append(details, detail)
			}
			return nil
		})
	}
	_ = group.Wait() // no task fails
	slices.Sort(details)
	return details
}

func checkRegister(key string, operations []porcupine.Operation, evidenceDirectory string) string {
	switch porcupine.CheckOperationsTimeout(model.Register, operations, searchTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return fmt.Sprintf("%s: no linearization of its %d operations was found within %s", key, len(operations), searchTimeout)
	}
	_, info := porcupine.CheckOperationsVerbose(model.Register, operations, searchTimeout)
	diagram := filepath.Join(evidenceDirectory, strings.ReplaceAll(key, "/", "_")+".html")
	if err := porcupine.VisualizePath(model.Register, info, diagram); err != nil {
		diagram = err.Error()
	}
	return fmt.Sprintf("no order of the calls explains %s (diagram: %s)", findFirstIllegal(operations, info), diagram)
}

// findFirstIllegal returns the operation that ends first among those outside the longest partial linearization.
func findFirstIllegal(operations []porcupine.Operation, info porcupine.LinearizationInfo) (first *history.Operation) {
	var longest []int
	for _, linearization := range info.PartialLinearizations()[0] {
		if len(linearization) > len(longest) {
			longest = linearization
		}
	}
	earliestReturn := int64(history.Infinity)
	for index, operation := range operations {
		if operation.Return <= earliestReturn && !slices.Contains(longest, index) {
			first, earliestReturn = operation.Input.(*history.Operation), operation.Return
		}
	}
	return first
}
