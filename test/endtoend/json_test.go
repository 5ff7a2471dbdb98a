// Package endtoend tests the pumalo program as its users run it: from a shell, on real processes and mounts.
package endtoend

// versionJSON has the fields of stat, ls, put, get and log that the tests use.
type versionJSON struct {
	Name        string
	Identity    string
	VersionID   string `json:"version_id"`
	CommitIndex uint64 `json:"commit_index"`
	Size        int64
}

type locateJSON struct {
	Blocks []struct {
		Hash    string
		Holders []string
	}
}
