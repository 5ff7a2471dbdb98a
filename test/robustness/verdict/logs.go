package verdict

import (
	"fmt"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// checkLogs requires that each log's final content has every acknowledged append once and no other than the attempted
// ones, that every read is a prefix of it, and that its order agrees with real time.
func checkLogs(operations []*history.Operation, evidenceDirectory string) (details []string) {
	registers := map[string][]*history.Operation{}
	for key, log := range groupByKey(operations, history.Append, history.ReadLog, history.FollowLog) {
		register, problems := convertLog(key, log)
		if details = append(details, problems...); len(problems) == 0 {
			registers[key] = register
		}
	}
	return append(details, checkLinearizability(registers, evidenceDirectory)...)
}

// convertLog returns the operations on a register whose value is the hash of the log.
func convertLog(key string, log []*history.Operation) (register []*history.Operation, details []string) {
	var final []history.Value
	for _, operation := range log {
		if operation.Values != nil {
			final = operation.Values
		}
	}
	prefixHashes, unclaimedIndexes := []history.Value{0}, map[history.Value]int{}
	for index, value := range final {
		if _, isRepeated := unclaimedIndexes[value]; isRepeated {
			details = append(details, fmt.Sprintf("%s has record %d twice", key, value))
		}
		prefixHashes, unclaimedIndexes[value] = append(prefixHashes, history.HashValues(prefixHashes[index], value)), index
	}
	for _, operation := range log {
		converted := *operation
		index, isInLog := unclaimedIndexes[operation.Value]
		switch {
		case operation.Kind == history.ReadLog:
			converted.Kind = history.Read
			register = append(register, &converted)
		case operation.Kind == history.FollowLog:
			if operation.Outcome == history.Succeeded && (operation.Size > int64(len(final)) || operation.Value != prefixHashes[operation.Size]) {
				details = append(details, "the final log does not start with the result of "+operation.String())
			}
		case isInLog && operation.Outcome != history.Failed:
			delete(unclaimedIndexes, operation.Value)
			converted.Kind, converted.Expected, converted.Value = history.Swap, prefixHashes[index], prefixHashes[index+1]
			register = append(register, &converted)
		case operation.Outcome == history.Succeeded:
			details = append(details, "the final log lacks "+operation.String())
		}
	}
	for value := range unclaimedIndexes {
		details = append(details, fmt.Sprintf("%s has record %d, whose append failed or was never called", key, value))
	}
	return register, details
}

// checkLiveLogs requires that appends are committed while their descriptor is open, and reach the log's open readers.
func checkLiveLogs(operations []*history.Operation) (details []string) {
	for _, wait := range selectKinds(operations, history.AwaitLog) {
		if wait.Outcome == history.Refused {
			details = append(details, "the appends did not arrive: "+wait.String())
		}
	}
	return details
}
