package localapi

import "log/slog"

// Config holds the parts of a peer that the local API exposes.
type Config struct {
	Logger *slog.Logger
}
