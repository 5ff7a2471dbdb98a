// Command etcdload runs the workload of `pumalo bench ring` on local etcd processes, for comparison. It is a module of
// its own, so that Pumalo does not depend on etcd's client.
//
//	go run -C tools/etcdload . --etcd /usr/bin/etcd
//
// etcd runs without TLS and with its default timeouts. The catch-up phase does not apply to it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/pumalo/pumalo/internal/bench/ringload"
)

func main() {
	if err := runWorkload(); err != nil {
		fmt.Fprintln(os.Stderr, "etcdload:", err)
		os.Exit(1)
	}
}

func runWorkload() error {
	options := ringload.Options{Progress: os.Stderr}
	options.AddFlags(pflag.CommandLine)
	program := pflag.String("etcd", "etcd", "the etcd `program`")
	parentDirectory := pflag.String("dir", "", "`directory` under which the members' data is created (default: the temporary directory)")
	pflag.Parse()
	if err := options.Validate(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	directory, err := os.MkdirTemp(*parentDirectory, "etcdload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	system := &cluster{program: *program, directory: directory}
	defer system.close()
	if err := system.start(ctx, options.MemberCount); err != nil {
		return err
	}
	report, err := ringload.Run(ctx, system, options)
	if report == nil {
		return err
	}
	report.Workload = "etcd"
	return errors.Join(err, report.WriteText(os.Stdout), report.Err())
}
