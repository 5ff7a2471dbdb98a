package launch

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Layout says where a task sees its view.
type Layout struct {
	// MountPoint shows the root of the tree.
	MountPoint string
	// WritePaths, from the tree's root, stay live. None is inside another.
	WritePaths []string
	// Aliases are the other mount points of the tree. AliasPaths has what each shows, from the tree's root.
	Aliases, AliasPaths []string
	// OtherMounts are the outermost mount points inside those mounts that show something else. The task sees them unchanged.
	OtherMounts []string
	// WorkingDirectory is empty unless it is inside one of those mounts.
	WorkingDirectory string
}

// plan is all that a later stage needs.
type plan struct {
	Layout
	processState
	stagingDirectory       string
	arguments, environment []string
	timeout                uint64 // in nanoseconds

	// workingInodeNumber, if not zero, is the inode that WorkingDirectory must name in the task.
	workingInodeNumber uint64
	// These are descriptors, or -1. program is this program.
	connection, sentinel, view, program int
}

var errMalformedPlan = errors.New("the plan of the task is malformed")

func (p *plan) listFields() ([]*int, []*uint64, []*string, []*[]string) {
	return []*int{&p.connection, &p.sentinel, &p.view, &p.program},
		[]*uint64{&p.timeout, &p.ignoredSignals, &p.blockedSignals, &p.stackLimit, &p.parentDeathSignal, &p.personality, &p.workingInodeNumber},
		[]*string{&p.MountPoint, &p.WorkingDirectory, &p.stagingDirectory},
		[]*[]string{&p.WritePaths, &p.Aliases, &p.AliasPaths, &p.OtherMounts, &p.arguments, &p.environment}
}

func (p *plan) encode() []byte {
	var fields []string
	descriptors, numbers, texts, lists := p.listFields()
	for _, descriptor := range descriptors {
		fields = append(fields, strconv.Itoa(*descriptor))
	}
	for _, number := range numbers {
		fields = append(fields, strconv.FormatUint(*number, 10))
	}
	for _, text := range texts {
		fields = append(fields, *text)
	}
	for _, list := range lists {
		fields = append(append(fields, strconv.Itoa(len(*list))), *list...)
	}
	return joinFields(fields...)
}

func decodePlan(encoded []byte) (p plan, err error) {
	fields := splitFields(encoded)
	descriptors, numbers, texts, lists := p.listFields()
	if len(fields) < len(descriptors)+len(numbers)+len(texts) {
		return p, errMalformedPlan
	}
	for _, descriptor := range descriptors {
		if *descriptor, err = strconv.Atoi(fields[0]); err != nil {
			return p, errMalformedPlan
		}
		fields = fields[1:]
	}
	for _, number := range numbers {
		if *number, err = strconv.ParseUint(fields[0], 10, 64); err != nil {
			return p, errMalformedPlan
		}
		fields = fields[1:]
	}
	for _, text := range texts {
		*text, fields = fields[0], fields[1:]
	}
	for _, list := range lists {
		if len(fields) == 0 {
			return p, errMalformedPlan
		}
		length, err := strconv.Atoi(fields[0])
		if err != nil || length < 0 || length >= len(fields) {
			return p, errMalformedPlan
		}
		*list, fields = fields[1:1+length:1+length], fields[1+length:]
	}
	if len(p.arguments) == 0 || len(p.Aliases) != len(p.AliasPaths) {
		return p, errMalformedPlan
	}
	return p, nil
}

// setInherited sets whether the descriptors of p survive an exec. It fails if one is not open.
func (p *plan) setInherited(isInherited bool) error {
	flags := unix.FD_CLOEXEC
	if isInherited {
		flags = 0
	}
	for _, descriptor := range []int{p.connection, p.sentinel, p.view, p.program} {
		if descriptor >= 0 {
			if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, flags); err != nil {
				return os.NewSyscallError("fcntl", err)
			}
		}
	}
	return nil
}

// store returns a descriptor that has p, for the next stage. Arguments would show the environment to other users.
func (p *plan) store() (int, error) {
	descriptor, err := unix.MemfdCreate("pumalo-run", 0)
	if err != nil {
		return -1, os.NewSyscallError("memfd_create", err)
	}
	if _, err := unix.Pwrite(descriptor, p.encode(), 0); err != nil {
		return -1, os.NewSyscallError("pwrite", err)
	}
	return descriptor, p.setInherited(true)
}
