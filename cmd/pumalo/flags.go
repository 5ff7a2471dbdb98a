package main

import (
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/quantity"
)

// versionFlag is a flag whose value is a version ID. An empty value, as from an unset shell variable, is refused.
type versionFlag struct{ client.VersionID }

func (f *versionFlag) Set(text string) (err error) {
	if f.VersionID, err = client.ParseVersionID(text); err == nil && f.IsZero() {
		err = errkind.Invalid.Errorf("a version ID is never all zeros")
	}
	return err
}

func (f *versionFlag) String() string {
	if f.IsZero() {
		return ""
	}
	return f.VersionID.String()
}

func (*versionFlag) Type() string { return "VERSION" }

// whenFlag is a flag whose value is a WHEN, which the peer resolves. An empty value is refused, because it would
// select the current tree.
type whenFlag string

func (f *whenFlag) Set(text string) error {
	if text == "" {
		return errkind.Invalid.Errorf("WHEN is empty")
	}
	zoned, err := history.AddTimeZone(text, time.Now())
	if *f = whenFlag(zoned); err == nil && errUnknownTimeZone != nil && history.DependsOnTimeZone(text) {
		return errUnknownTimeZone
	}
	return err
}

func (f *whenFlag) String() string { return string(*f) }

func (*whenFlag) Type() string { return "WHEN" }

// byteCountFlag is a flag whose value is a size such as 64MiB, or a rate.
type byteCountFlag struct {
	value *int64
	parse func(string) (int64, error)
}

func (f byteCountFlag) Set(text string) (err error) {
	*f.value, err = f.parse(text)
	return err
}

// String returns "0" for zero, which pflag leaves out of the help text.
func (f byteCountFlag) String() string {
	if *f.value == 0 {
		return "0"
	}
	return formatSize(*f.value)
}

func (byteCountFlag) Type() string { return "size" }

// quantityFlag gives one of pflag's own types the syntax of parse. pflag would read 010 as 8, and accept NaN.
type quantityFlag[Quantity any] struct {
	pflag.Value
	parse func(string) (Quantity, error)
}

func (f quantityFlag[Quantity]) Set(text string) error {
	value, err := f.parse(text)
	if err != nil {
		return err
	}
	return f.Value.Set(fmt.Sprint(value))
}

// pathFlag is a local path. Most shells leave the "~" of --dir=~/data as it is.
type pathFlag struct{ pflag.Value }

func (f pathFlag) Set(text string) error {
	if err := node.CheckLiteralPath(text); err != nil {
		return err
	}
	return f.Value.Set(text)
}

// wrapFlagValues makes every duration and number flag that command defines a quantityFlag, and every path a pathFlag.
func wrapFlagValues(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			switch flag.Value.Type() {
			case "int", "int32", "int64", "uint", "uint32", "uint64":
				flag.Value = quantityFlag[uint64]{flag.Value, quantity.ParseCount}
			case "string":
				if placeholder, _ := pflag.UnquoteUsage(flag); placeholder == "path" || placeholder == "directory" || placeholder == "file" {
					flag.Value = pathFlag{flag.Value}
				}
			case "float64":
				flag.Value = quantityFlag[float64]{flag.Value, quantity.ParseNumber}
			case "duration":
				if flag.Value = (quantityFlag[time.Duration]{flag.Value, quantity.ParseDuration}); flag.DefValue == "0s" {
					flag.DefValue = "0" // which pflag leaves out of the help text for any type
				}
			}
		})
	}
}

const atFlagUsage = "read the tree as it was at that time, commit index or snapshot"

// addAtFlag gives a reading command an --at flag. The returned function gives its value after parsing.
func addAtFlag(command *cobra.Command) func() client.ReadOption {
	var when whenFlag
	command.Flags().Var(&when, "at", atFlagUsage)
	return func() client.ReadOption { return client.At(string(when)) }
}

// isCurrentRead reports whether command has the flag of addAtFlag, and was run without it.
func isCurrentRead(command *cobra.Command) bool {
	at := command.Flag("at")
	return at != nil && at.Usage == atFlagUsage && !at.Changed && !command.Flags().Changed("version")
}

// processUmask is read before any goroutine can create a file, because reading it means changing it.
var processUmask = func() fs.FileMode {
	umask := syscall.Umask(0)
	syscall.Umask(umask)
	return fs.FileMode(umask)
}()

func applyUmask(mode fs.FileMode) fs.FileMode { return mode &^ processUmask }
