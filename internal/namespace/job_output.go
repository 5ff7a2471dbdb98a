package namespace

import (
	"regexp"
	"strings"
)

// jobPatterns name the output of render managers and batch systems. Data files have such names too, so they are no log patterns.
var jobPatterns = []string{
	"*.out", "*.output", "*.error", "*.ou", "*.er", "*.rqlog", "stdout", "stderr", "*_stdout", "*_stderr", "*stdout.txt", "*stderr.txt",
	"log", "log.txt", "*[._]log.txt",
}

// numberedLogSuffix is what PBS and Grid Engine end a job's output with. An extension such as .e01 or .e57 is no job number.
var numberedLogSuffix = regexp.MustCompile(`\.p?([oe])(0|[1-9][0-9]*)$`)

// removeJobNumbers returns a lower-case name without the numbers at its end: job.out.17 and job.o17.3 become job.out.
func removeJobNumbers(name string) string {
	for {
		stem := strings.TrimRight(name, "0123456789")
		if stem == name || len(stem) < 2 {
			return name
		}
		if !strings.ContainsAny(stem[len(stem)-1:], ".-_") {
			break
		}
		name = stem[:len(stem)-1]
	}
	match := numberedLogSuffix.FindStringSubmatch(name)
	switch {
	case match == nil || match[0] == ".e57":
		return name
	case match[1] == "o":
		return strings.TrimSuffix(name, match[0]) + ".out"
	}
	return strings.TrimSuffix(name, match[0]) + ".err"
}

// IsJobOutput reports whether a file with name is a log if it is the standard output or error of a task.
func (r *SaveRules) IsJobOutput(name string) bool {
	name = strings.ToLower(name)
	stem := removeJobNumbers(name)
	return matchesAny(jobPatterns, name) || matchesAny(jobPatterns, stem) || matchesAny(r.LogPatterns, stem)
}
