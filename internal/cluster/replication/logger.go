package replication

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger passes the Raft library's messages to slog. It keeps the library's own panics.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}, logger}
}

// Infof is used for each step of an election, which repeats without end during a partition.
func (l raftLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("raft: " + fmt.Sprintf(format, arguments...))
}
