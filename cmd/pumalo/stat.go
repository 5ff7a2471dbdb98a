package main

import (
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newStatCommand) }

// fileInfoJSON is how stat, ls, put and get report a version.
type fileInfoJSON struct {
	Path          jsonName           `json:"path"`
	Name          jsonName           `json:"name"`
	Type          string             `json:"type"`
	Identity      string             `json:"identity"`
	VersionID     string             `json:"version_id"`
	CommitIndex   client.CommitIndex `json:"commit_index"`
	Time          time.Time          `json:"time,omitzero"`
	Sequence      uint64             `json:"sequence"`
	Size          int64              `json:"size"`
	Mode          string             `json:"mode"`
	UID           uint32             `json:"uid"`
	GID           uint32             `json:"gid"`
	LinkCount     uint32             `json:"link_count"`
	ModifyTime    string             `json:"modify_time"` // a string because time.Time refuses to encode years past 9999
	Author        jsonName           `json:"author"`
	Host          jsonName           `json:"host"`
	SymlinkTarget jsonName           `json:"symlink_target,omitempty"`
}

// fileTypes has the name and the ls letter of each type of file.
var fileTypes = map[fs.FileMode]struct {
	name   string
	letter byte
}{
	0:                                 {"file", '-'},
	fs.ModeDir:                        {"directory", 'd'},
	fs.ModeSymlink:                    {"symlink", 'l'},
	fs.ModeNamedPipe:                  {"fifo", 'p'},
	fs.ModeSocket:                     {"socket", 's'},
	fs.ModeDevice | fs.ModeCharDevice: {"character_device", 'c'},
	fs.ModeDevice:                     {"block_device", 'b'},
}

// specialModeBits has the octal value of setuid, setgid and sticky, and the index and letter that ls shows each with.
var specialModeBits = []struct {
	flag   fs.FileMode
	octal  uint32
	index  int
	letter byte
}{{fs.ModeSetuid, 0o4000, 3, 's'}, {fs.ModeSetgid, 0o2000, 6, 's'}, {fs.ModeSticky, 0o1000, 9, 't'}}

func formatOctalMode(mode fs.FileMode) string {
	octal := uint32(mode.Perm())
	for _, bit := range specialModeBits {
		if mode&bit.flag != 0 {
			octal |= bit.octal
		}
	}
	return fmt.Sprintf("%04o", octal)
}

// formatSymbolicMode returns the ten columns of ls -l, which fs.FileMode.String does not.
func formatSymbolicMode(mode fs.FileMode) string {
	text := []byte(mode.Perm().String())
	text[0] = fileTypes[mode.Type()].letter
	for _, bit := range specialModeBits {
		if mode&bit.flag != 0 {
			isExecutable := text[bit.index] == 'x'
			if text[bit.index] = bit.letter; !isExecutable {
				text[bit.index] -= 'a' - 'A'
			}
		}
	}
	return string(text)
}

func newFileInfoJSON(treePath string, info *client.FileInfo) fileInfoJSON {
	return fileInfoJSON{
		Path: jsonName(treePath), Name: jsonName(info.Name), Type: fileTypes[info.Mode.Type()].name,
		Identity: info.Identity.String(), VersionID: info.VersionID.String(),
		CommitIndex: info.CommitIndex, Time: info.CommitTime, Sequence: info.Sequence,
		Size: info.Size, Mode: formatOctalMode(info.Mode), UID: info.UID, GID: info.GID, LinkCount: info.LinkCount,
		ModifyTime: info.ModifyTime.Format(time.RFC3339Nano),
		Author:     jsonName(info.Author), Host: jsonName(info.Host), SymlinkTarget: jsonName(info.SymlinkTarget),
	}
}

func newStatCommand(env *environment) *cobra.Command {
	var isDereferenced bool
	command := &cobra.Command{
		Use:   "stat PATH",
		Short: "Show the version and attributes of a file or directory",
		Example: `  pumalo stat /shots/010/scene.blend
  pumalo stat /shots/010/scene.blend --json | jq -r .version_id`,
		Args: requireArguments(1, 1),
	}
	getAt := addAtFlag(command)
	command.Flags().BoolVarP(&isDereferenced, "dereference", "L", false, "follow a symbolic link")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		options := []client.ReadOption{getAt()}
		if !isDereferenced {
			options = append(options, client.NoFollow())
		}
		info, err := peer.Stat(command.Context(), treePath, options...)
		if err != nil {
			return err
		}
		return env.printResult(newFileInfoJSON(treePath, info), func(output io.Writer) { printFileInfo(output, treePath, info) })
	}
	return command
}

func printFileInfo(output io.Writer, treePath string, info *client.FileInfo) {
	printLine(output, "Path:\t%s", formatName(treePath))
	printLine(output, "Type:\t%s", fileTypes[info.Mode.Type()].name)
	switch {
	case info.IsDir():
		printLine(output, "Entries:\t%d", info.Size)
	case info.SymlinkTarget != "":
		printLine(output, "Target:\t%s", formatName(info.SymlinkTarget))
	default:
		printLine(output, "Size:\t%d (%s)", info.Size, formatSize(info.Size))
	}
	printLine(output, "Access:\t%s (%s), uid %d, gid %d", formatOctalMode(info.Mode), formatSymbolicMode(info.Mode), info.UID, info.GID)
	printLine(output, "Links:\t%d", info.LinkCount)
	printLine(output, "Modified:\t%s", formatTime(info.ModifyTime))
	printLine(output, "Identity:\t%s", info.Identity)
	printLine(output, "Version:\t%s (number %d)", info.VersionID, info.Sequence)
	if info.CommitIndex != 0 {
		printLine(output, "Committed:\t@%d at %s", info.CommitIndex, formatTime(info.CommitTime))
	}
	if info.Author != "" {
		printLine(output, "Author:\t%s on %s", formatName(info.Author), formatName(info.Host))
	}
}
