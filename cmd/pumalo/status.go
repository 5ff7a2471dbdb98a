package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/health"
)

func init() { registerCommand(groupOperation, newStatusCommand) }

// maxPrintedBackups limits the text to the newest paths and destinations.
const maxPrintedBackups = 5

func newStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's state, what is wrong and what to do",
		Long: `Ask every ring member and peer for its state. This needs no ring majority. The exit code is 0 whenever the local
peer answers, also if the report lists problems. Space is rounded by up to 1 GiB, except for root and the peer's own user.`,
		Example: "  pumalo status --peers\n  pumalo status --json | jq -r .ring.leader",
		Args:    requireArguments(0, 0),
	}
	shouldListPeers := command.Flags().Bool("peers", false, "list every peer")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		peer, err := env.connect(command.Context())
		if err != nil {
			return err
		}
		report, err := peer.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return env.printResult(report, func(output io.Writer) {
			printRingStatus(output, report.Ring)
			printLine(output, "Peers:\t%d answering, %d absent", report.PeerCount, len(report.AbsentPeers))
			if count := len(report.PeersWithoutStorage); count > 0 {
				printLine(output, "No storage:\t%d further peers", count)
			}
			printAlwaysOn(output, report.Storage)
			printLine(output, "Space:\t%s used, %s free, counting all %d copies", formatSize(report.UsedBytes), formatSize(report.FreeBytes), report.CopyCount)
			printLine(output, "Archive:\t%s", formatArchive(report.Storage))
			printEncryption(output, report.Encryption, *shouldListPeers)
			printBackupAges(output, report)
			printLine(output, "Buckets:\t%d, of which %d under-replicated, %d unreachable, %d recreated, %d moving\n",
				report.BucketCount, report.UnderReplicatedBuckets, report.UnreachableBuckets, report.RecreatedBuckets, report.MovingBuckets)
			if *shouldListPeers {
				printPeers(output, report.Storage, report.PeersWithoutStorage)
			}
			printProblems(output, report.Problems)
		})
	}
	return command
}

func formatArchive(storage health.Storage) string {
	archive := storage.Archive
	return fmt.Sprintf("%s; %s unarchived, %s of fragments", archive.Describe(), formatSize(storage.UnarchivedBytes), formatSize(archive.FragmentBytes))
}

func printEncryption(output io.Writer, encryption health.Encryption, shouldListPeers bool) {
	if encryption.IsEnabled {
		printLine(output, "Encryption:\t%s", encryption.Describe())
	}
	if shouldListPeers {
		for _, peer := range encryption.ConvertingPeers {
			printLine(output, "\t%s: %d%% done", formatName(peer.Name), peer.Percent)
		}
	}
}

func printBackupAges(output io.Writer, report *health.Report) {
	formatAge := func(backupTime time.Time) string { return humanize.Time(backupTime) + ", at " + formatTime(backupTime) }
	switch {
	case !report.AreBackupsKnown:
		printLine(output, "Backup:\tunknown")
	case report.LastBackupTime.IsZero():
		printLine(output, "Backup:\tnone of the whole tree; see `pumalo backup --help`")
	default:
		printLine(output, "Backup:\t%s", formatAge(report.LastBackupTime))
	}
	for _, backup := range report.Backups[:min(len(report.Backups), maxPrintedBackups)] {
		printLine(output, "\t%s to %s: %s", formatName(backup.Path), formatName(backup.Destination), formatAge(backup.Time))
	}
}

func printRingStatus(output io.Writer, ring health.Ring) {
	if ring.HasReachableMember() {
		printLine(output, "Ring: leader %s, commit index %d, retention %s", cmp.Or(ring.Leader, "none"), ring.CommitIndex, time.Duration(ring.RetentionSeconds)*time.Second)
	} else {
		printLine(output, "Ring: no member answers")
	}
	printLine(output, "  MEMBER\tADDRESS\tSTATE\tCOMMIT INDEX\tDISK")
	for _, member := range ring.Members {
		if member.IsReachable {
			printLine(output, "  %s\t%s\t%s\t%d\t%s", member.Name, formatName(member.Address), member.State, member.CommitIndex, formatSize(member.DiskBytes))
		} else {
			printLine(output, "  %s\t%s\t%s\t-\t-", cmp.Or(member.Name, "-"), formatName(member.Address), member.State)
		}
	}
	if reads := ring.MinorityReads; ring.HasReachableMember() {
		verdict := "continue"
		if !reads.IsAvailable {
			verdict = "fail, because " + sanitizeText(reads.Reason)
		}
		printLine(output, "Witnesses: %d of %d answer. Without a majority, current reads %s", ring.CountReachableWitnesses(), len(ring.Witnesses), verdict)
	}
	printLine(output, "")
}

func printAlwaysOn(output io.Writer, storage health.Storage) {
	if storage.AlwaysOnPeerCount == 0 {
		printLine(output, "Always on:\tno peer; set always_on on the machines that run at night")
	} else {
		printLine(output, "Always on:\t%d of the peers, with two copies of %d buckets", storage.AlwaysOnPeerCount,
			storage.BucketCount-storage.BucketsWithoutAlwaysOn-storage.BucketsWithOneAlwaysOn)
	}
}

func printPeers(output io.Writer, storage health.Storage, storageless []health.PeerWithoutStorage) {
	printLine(output, "  PEER\tSTATE\tADDRESS\tZONE\tBUCKETS\tUSED\tFREE\tUPTIME")
	for _, peer := range storage.Peers {
		state := "serving"
		if peer.IsDraining {
			state = "draining"
		} else if peer.IsAlwaysOn {
			state = "always-on"
		}
		printLine(output, "  %s\t%s\t%s\t%s\t%d\t%s\t%s\t%s", formatName(peer.Name), state, formatName(peer.Address), formatName(cmp.Or(peer.Zone, "-")),
			peer.BucketCount, formatSize(peer.UsedBytes), formatSize(peer.FreeBytes), time.Duration(peer.UptimeSeconds)*time.Second)
	}
	for _, peer := range storageless {
		printLine(output, "  %s\tno-storage\t%s\t%s\t-\t-\t-\t-", formatName(peer.Name), formatName(peer.Address), formatName(cmp.Or(peer.Zone, "-")))
	}
	for _, name := range storage.AbsentPeers {
		printLine(output, "  %s\tabsent", formatName(name))
	}
	printLine(output, "")
}

func printProblems(output io.Writer, problems []health.Problem) {
	if len(problems) == 0 {
		printLine(output, "No problems.")
	}
	for _, problem := range problems {
		printLine(output, "%s: %s\n  %s", strings.ToUpper(string(problem.Severity)), sanitizeText(problem.Description), sanitizeText(problem.Action))
	}
}
