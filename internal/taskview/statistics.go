package taskview

import (
	"encoding/json"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// serveStatistics records the calls of the caller's descendants, and answers its next message with the report.
func (s *Server) serveStatistics(connection *net.UnixConn, caller *unix.Ucred) {
	recording, err := s.Mount.TaskStatistics.StartRecording(caller.Uid, uint32(caller.Pid))
	if sendReply(connection, launch.Reply{Report: []byte("{}")}, err); err != nil {
		return
	}
	defer s.Mount.TaskStatistics.StopRecording(recording)
	_ = connection.SetReadDeadline(time.Time{}) // The read reports a failure.
	if _, err := connection.Read(make([]byte, 1)); err == nil {
		report, err := json.Marshal(recording.BuildReport())
		sendReply(connection, launch.Reply{Report: report}, err)
	}
}
