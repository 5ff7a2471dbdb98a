package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupControl, newAuditCommand) }

type auditEventJSON struct {
	Time   time.Time `json:"time"`
	Action string    `json:"action"`
	Path   jsonName  `json:"path"`
	User   jsonName  `json:"user"`
	Host   jsonName  `json:"host"`
	Detail jsonName  `json:"detail"`
}

func newAuditCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "List the purges, forced check-ins and changes of quotas",
		Long:    "Audit lists every purge, forced check-in and change of a quota, oldest first. The list is permanent, and is for root.",
		Example: "  pumalo audit --json",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			events, err := peer.ListAuditEvents(command.Context())
			if err != nil {
				return err
			}
			values := sliceutil.Map(events, func(event client.AuditEvent) auditEventJSON {
				return auditEventJSON{event.Time, event.Action, jsonName(event.Path), jsonName(event.User), jsonName(event.Host), jsonName(event.Detail)}
			})
			return env.printResult(values, func(output io.Writer) {
				printLine(output, "TIME\tUSER\tACTION\tPATH\tDETAIL")
				for _, event := range events {
					printLine(output, "%s\t%s\t%s\t%s\t%s", formatTime(event.Time), formatName(event.User+"@"+event.Host), event.Action, formatName(event.Path), formatName(event.Detail))
				}
			})
		},
	}
	env.addJSONFlag(command)
	return command
}
