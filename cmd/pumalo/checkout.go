package main

import (
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() {
	registerCommand(groupControl, newCheckoutCommand)
	registerCommand(groupControl, newCheckinCommand)
	registerCommand(groupControl, newCheckoutsCommand)
}

type checkoutJSON struct {
	Path    jsonName  `json:"path"`
	User    jsonName  `json:"user"`
	UID     uint32    `json:"uid"`
	Host    jsonName  `json:"host"`
	Time    time.Time `json:"time"`
	Message string    `json:"message"`
}

func printCheckouts(env *environment, checkouts []client.Checkout, printText func(output io.Writer)) error {
	return env.printResult(sliceutil.Map(checkouts, func(held client.Checkout) checkoutJSON {
		return checkoutJSON{jsonName(held.Path), jsonName(held.User), held.UID, jsonName(held.Host), held.Time, held.Message}
	}), printText)
}

// addCheckoutHint tells how to settle an unknown outcome, which `pumalo stat` does not show.
func addCheckoutHint(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return addHint(err, "It may have been committed. Check with `pumalo checkouts PATH`, or repeat it.")
	}
	return err
}

func newCheckoutCommand(env *environment) *cobra.Command {
	var message string
	command := &cobra.Command{
		Use:   "checkout PATH...",
		Short: "Reserve files or directories, so that only you can change them",
		Long: `Checkout reserves every PATH for you, or none. Until you check it in, no other user can save, replace, rename, link or
delete it or anything below it, or rename a directory above it. They get "Permission denied" on a mount, and exit code 3
from a command. Everyone can still read it, and you can change it from any workstation.

A checkout belongs to the path, not to the file, so it survives a save by rename. It outlasts reboots and never expires.
You need permission to change PATH. Checking it out again only replaces the message.`,
		Example: "  pumalo checkout scene.blend --message 'lighting, until Friday'\n  pumalo checkout /shots/010",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePaths, err := env.connectToPaths(command.Context(), arguments)
			if err != nil {
				return err
			}
			status := env.startProgress("Checking out")
			checkouts, err := peer.CheckOut(command.Context(), treePaths, message)
			if status.stop(); err != nil {
				return addCheckoutHint(err)
			}
			return printCheckouts(env, checkouts, func(output io.Writer) {
				for _, held := range checkouts {
					printLine(output, "Checked out %s.", formatName(held.Path))
				}
			})
		},
	}
	command.Flags().StringVarP(&message, "message", "m", "", "`text` that tells other users why")
	env.addJSONFlag(command)
	return command
}

func newCheckinCommand(env *environment) *cobra.Command {
	var options client.CheckInOptions
	command := &cobra.Command{
		Use:     "checkin PATH...",
		Short:   "End your checkouts",
		Long:    "Checkin ends the checkout of every PATH, or of none. It saves nothing: each save is visible to everyone at once.",
		Example: "  pumalo checkin scene.blend\n  sudo pumalo checkin /shots/010 --force",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePaths, err := env.connectToPaths(command.Context(), arguments)
			if err != nil {
				return err
			}
			checkouts, err := peer.CheckIn(command.Context(), treePaths, options)
			if err != nil {
				return addCheckoutHint(err)
			}
			return printCheckouts(env, checkouts, func(output io.Writer) {
				for _, held := range checkouts {
					printLine(output, "Checked in %s, which %s had since %s.", formatName(held.Path), formatName(held.User), formatTime(held.Time))
				}
			})
		},
	}
	command.Flags().BoolVar(&options.Force, "force", false, "also end other users' checkouts; for root, and recorded")
	env.addJSONFlag(command)
	return command
}

func newCheckoutsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "checkouts [PATH]",
		Short: "Show who has checked out what",
		Long: `Checkouts lists the checkouts at, above and below PATH. The default is the working directory in a mount, and otherwise
the whole tree.`,
		Example: "  pumalo checkouts scene.blend\n  pumalo checkouts / --json",
		Args:    requireArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), append(arguments, getDefaultPath())[0])
			if err != nil {
				return err
			}
			checkouts, err := peer.ListCheckouts(command.Context(), treePath)
			if err != nil {
				return err
			}
			return printCheckouts(env, checkouts, func(output io.Writer) {
				printLine(output, "PATH\tUSER\tSINCE\tMESSAGE")
				for _, held := range checkouts {
					printLine(output, "%s\t%s\t%s\t%s", formatName(held.Path), formatName(held.User+"@"+held.Host), formatTime(held.Time), formatName(held.Message))
				}
			})
		},
	}
	env.addJSONFlag(command)
	return command
}
