package ring

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/slowness"
	"github.com/pumalo/pumalo/internal/rpc"
)

// DefaultRetention is how long a replaced version stays readable unless the cluster sets another period.
const DefaultRetention = 48 * time.Hour

// Member names a ring member.
type Member struct {
	Name, Address string
}

// Config describes one ring member.
type Config struct {
	Name      string
	Transport rpc.Transport

	FS        vfs.FS // nil: the operating system's
	Directory string

	// RuntimeDirectory holds the high-water mark, with which a restarted process proves alone that its disk lost
	// nothing. It must be outside Directory and must not survive a reboot. Empty means no mark.
	RuntimeFS        vfs.FS // nil: the operating system's
	RuntimeDirectory string

	// InitialMembers are the members of a new ring for Initialize and Restore. For Start they are the members that an empty
	// directory asks for admission.
	InitialMembers []Member
	// PreviousAddresses are where Restore and Recover look for running members, besides the addresses in the state. They do
	// so only with a Transport.
	PreviousAddresses []string
	// CheckBackup, if not nil, can fail Restore because of the backup's records.
	CheckBackup func(hasRecord func(key string) bool) error
	// AcceptsIncompleteLog keeps Recover from failing with ErrIncompleteLog.
	AcceptsIncompleteLog bool

	// AllowsInSyncSets reports whether no release that ignores in-sync sets can run on this member again. Nil means true.
	AllowsInSyncSets func() bool
	// AllowsSeals reports the same for seals. Nil means true.
	AllowsSeals func() bool
	// AllowsFeed reports whether every member records the change feed, and every peer reads annotated roots. Nil means true.
	AllowsFeed func() bool
	// LeaseClock times the leases of a standby. Nil means lease.ReadBootTime.
	LeaseClock lease.Clock
	// MeasurePauses replaces slowness.MeasurePauses, unless it is nil.
	MeasurePauses func(ctx context.Context, period time.Duration) (share float64, isKnown bool)

	Retention time.Duration    // for Initialize; zero: DefaultRetention
	Now       func() time.Time // the wall clock; nil: time.Now
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

func (c *Config) applyDefaults() {
	c.FS, c.RuntimeFS = cmp.Or(c.FS, vfs.Default), cmp.Or(c.RuntimeFS, vfs.Default)
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.AllowsInSyncSets == nil {
		c.AllowsInSyncSets = func() bool { return true }
	}
	if c.AllowsSeals == nil {
		c.AllowsSeals = func() bool { return true }
	}
	if c.AllowsFeed == nil {
		c.AllowsFeed = func() bool { return true }
	}
	if c.LeaseClock == nil {
		c.LeaseClock = lease.ReadBootTime
	}
	if c.MeasurePauses == nil {
		c.MeasurePauses = slowness.MeasurePauses
	}
	if c.Now == nil {
		c.Now = time.Now
	}
}

func (c *Config) listInitialAddresses() (addresses []string) {
	for _, member := range c.InitialMembers {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
