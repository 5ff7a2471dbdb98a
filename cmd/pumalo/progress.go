package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	progressInterval = 250 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progress is the status line of a long operation. Its counters may be updated from any goroutine.
type progress struct {
	byteCount, totalByteCount atomic.Int64 // a zero total is unknown
	fileCount                 atomic.Int64

	// stop erases the line. It must be called before the result is printed, and may be called again.
	stop func()
}

// getTerminalWidth returns the column count of output, or false if output is not a terminal.
func getTerminalWidth(output io.Writer) (int, bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, false
	}
	width, _, err := term.GetSize(int(file.Fd()))
	return width, err == nil
}

// startProgress shows a status line on standard error if that is a terminal. An operation that ends within
// progressInterval prints nothing.
func (e *environment) startProgress(verb string) *progress {
	status := &progress{stop: func() {}}
	width, isTerminal := getTerminalWidth(e.stderr)
	if !isTerminal {
		return status
	}
	stopped := make(chan struct{})
	var printer sync.WaitGroup
	printer.Go(func() {
		startTime := time.Now()
		for suffix := ""; ; suffix = eraseLine {
			select {
			case <-time.After(progressInterval):
				_, _ = fmt.Fprintf(e.stderr, "%s%.*s", eraseLine, max(width, 40)-1, status.formatLine(verb, time.Since(startTime)))
			case <-stopped:
				_, _ = io.WriteString(e.stderr, suffix)
				return
			}
		}
	})
	status.stop = sync.OnceFunc(func() {
		close(stopped)
		printer.Wait()
	})
	return status
}

// addBytes counts transferred bytes.
func (p *progress) addBytes(byteCount int64) { p.byteCount.Add(byteCount) }

// addFiles counts finished files.
func (p *progress) addFiles(fileCount int64) { p.fileCount.Add(fileCount) }

func (p *progress) formatLine(verb string, elapsed time.Duration) string {
	line := verb + ":"
	if fileCount := p.fileCount.Load(); fileCount > 0 {
		line += " " + humanize.Comma(fileCount) + " files,"
	}
	byteCount, totalByteCount := p.byteCount.Load(), p.totalByteCount.Load()
	if totalByteCount > 0 {
		line += fmt.Sprintf(" %s of %s (%d%%),", formatSize(byteCount), formatSize(totalByteCount), byteCount*100/totalByteCount)
	} else if byteCount > 0 {
		line += " " + formatSize(byteCount) + ","
	}
	if byteCount > 0 {
		line += " " + formatSize(int64(float64(byteCount)/elapsed.Seconds())) + "/s,"
	}
	return line + " " + elapsed.Round(time.Second).String()
}

// Write counts data, so that a progress can observe a copy through io.TeeReader or io.MultiWriter.
func (p *progress) Write(data []byte) (int, error) {
	p.addBytes(int64(len(data)))
	return len(data), nil
}
