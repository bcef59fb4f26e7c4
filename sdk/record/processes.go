package record

import (
	"context"
	"io"
	"os/exec"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// Endpoint is one running server.
type Endpoint = recorder.Endpoint

// Cluster is a set of server processes, each with a socket connected to this process.
type Cluster = recorder.Cluster

// StartFunction starts a server that needs no wire.Host.
type StartFunction = recorder.StartFunction

// ServerStarter is a function that starts one server on a disk. It has a wire.Host as its last parameter if the
// server starts timers, waits or calls other servers.
type ServerStarter = recorder.ServerStarter

// ClusterStarter is a ServerStarter whose first parameter is the index of the server.
type ClusterStarter = recorder.ClusterStarter

// NewEmptyDisks returns an empty in-memory disk for each server.
func NewEmptyDisks(servers []Server) ([]disk.Disk, error) { return recorder.NewEmptyDisks(servers) }

// BuildSyncedDisks returns in-memory disks after a power loss that follows events, which TraceDisks has returned for empty disks.
// They have only the changes that the models of servers guarantee.
func BuildSyncedDisks(servers []Server, events []trace.Event) ([]disk.Disk, error) {
	return recorder.BuildSyncedDisks(servers, events)
}

// StartInProcess starts each server in this process on an empty in-memory disk. It records the same
// trace as StartProcesses in a fraction of the time.
func StartInProcess[F ClusterStarter](servers []Server, start F) ([]Endpoint, error) {
	return recorder.StartInProcess(servers, start)
}

// StartProcesses starts each server as a child process with the new directory parentDirectory/NAME
// as its disk. The command that newCommand returns must call ServeProcess.
func StartProcesses(ctx context.Context, servers []Server, parentDirectory string, newCommand func(server int, directory string) *exec.Cmd) (*Cluster, error) {
	return recorder.StartProcesses(ctx, servers, parentDirectory, newCommand)
}

// ExecutablePath names the running build, even if a newer one has replaced its file.
const ExecutablePath = recorder.ExecutablePath

// TemporaryDiskVariable says, if set in the environment of ServeProcess, that nothing reads the directory after the
// recording. Syncs are then recorded and not executed.
const TemporaryDiskVariable = recorder.TemporaryDiskVariable

// ServeProcess is the main function of a child of StartProcesses. It returns when the parent closes
// the connection.
func ServeProcess[F ServerStarter](directory string, start F) error {
	return recorder.ServeProcess(directory, start)
}

// TuneProcess configures the runtime of a process that only records one script. Call it once, before StartProcesses,
// whose children inherit its timer slack. A recording runs one coroutine at a time, so further threads would only
// spin and contend. See journal/recording-speed.md.
func TuneProcess() { recorder.TuneProcess() }

// ReadNextScript lets a record command that has written its trace continue with another script of `crashcut record`,
// with the same other flags. If none exists, the command must exit. Calling it is optional.
func ReadNextScript() (scriptPath, outputPath string, seed uint64, exists bool) {
	return recorder.ReadNextScript()
}

// RunProgram runs a command as one rank, and returns when it has exited. The command gets its Rank
// from instrument.ConnectRank. Its standard output and standard error go to output.
func RunProgram(ctx context.Context, rank Rank, arguments []string, output io.Writer) error {
	return recorder.RunProgram(ctx, rank, arguments, output)
}

// EnterSandbox gives a recorded rank only the inputs that it will have as a target. A program that calls DeclareTarget
// must call it before it uses any input. It then runs the program again in a sandbox, and exits if that succeeds.
// It returns nil in that sandbox, and in a process that is not recorded.
func EnterSandbox() error { return recorder.EnterSandbox() }

// DeclareTarget makes the running program, which has the given disk format, the target of the trace that rank is
// recorded in. rank must be the result of instrument.ConnectRank. An untraced run ignores the call.
func DeclareTarget(rank Rank, diskFormat string) error {
	return recorder.DeclareTarget(rank, diskFormat)
}
