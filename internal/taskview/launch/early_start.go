package launch

import (
	"os"
	"strings"
	"time"
)

// DefaultTimeout is that of every command.
const DefaultTimeout = 30 * time.Second

// EarlyError is the result of Run, if the initializer has called it. The command line's usual code reports it.
var EarlyError error

// Initializing all packages and commands takes longer than the rest of a task's start. This package imports little, so
// its initializer precedes most others. See journal/task-views.md.
func init() {
	if len(os.Args) == 1 && os.Args[0] == AttacherName {
		runAttacher()
	}
	if len(os.Args) == 3 && (os.Args[1] == afterLauncherStage || os.Args[1] == userNamespaceStage) {
		exitWithError(runStage(os.Args[1], os.Args[2]), exitFailure, exitPathNotFound)
	}
	if options, isParsed := parsePlainForm(os.Args[min(1, len(os.Args)):]); isParsed {
		EarlyError = Run(options)
	}
}

// parsePlainForm accepts `run [FLAG VALUE]... -- COMMAND...`, where no value needs a conversion.
func parsePlainForm(arguments []string) (options Options, isParsed bool) {
	if len(arguments) == 0 || arguments[0] != "run" {
		return options, false
	}
	for arguments = arguments[1:]; len(arguments) >= 2; arguments = arguments[2:] {
		switch flag, value := arguments[0], arguments[1]; {
		case flag == "--":
			options.Timeout, options.Arguments = DefaultTimeout, arguments[1:]
			return options, true
		case flag == "--write":
			options.WriteDirectories = append(options.WriteDirectories, value)
		case flag == "--socket":
			options.SocketPath = value
		case flag == "--at" && strings.HasPrefix(value, "@"):
			options.When = value
		default:
			return options, false
		}
	}
	return options, false
}
