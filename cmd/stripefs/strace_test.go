package main

import (
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

var (
	// straceLine matches a successful call, and captures its name and arguments.
	straceLine = regexp.MustCompile(`^\d+ +(\w+)\((.*)\) += \d`)
	// straceString matches a string or a descriptor's path, both in the notation of -xx.
	straceString = regexp.MustCompile(`["<]((?:\\x[0-9a-f]{2})*)[">]`)
)

// readOnlyCalls cannot change a file. Any other call on a server's directory must be in the trace.
var readOnlyCalls = []string{
	"openat", "openat2", "close", "fstat", "newfstatat", "pread64", "fgetxattr", "getdents64", "fcntl", "execve", "dup3",
}

// parseSystemCall returns the event of a call with the given arguments, or false if it changes nothing.
func parseSystemCall(name, arguments string, texts []string) (event trace.Event, isChange bool, err error) {
	lastArgument := arguments[strings.LastIndex(arguments, " ")+1:]
	event.Path = texts[0]
	switch {
	case strings.HasPrefix(name, "open") && strings.Contains(arguments, "O_CREAT|O_EXCL"):
		event.Op, event.Path = trace.Create, path.Join(texts[:2]...)
	case slices.Contains(readOnlyCalls, name) && !strings.Contains(arguments, "O_CREAT") && !strings.Contains(arguments, "O_TRUNC"):
		return event, false, nil
	case name == "mkdirat":
		event.Op, event.Path = trace.Mkdir, path.Join(texts...)
	case name == "unlinkat" && lastArgument == "AT_REMOVEDIR":
		event.Op, event.Path = trace.Rmdir, path.Join(texts...)
	case name == "unlinkat":
		event.Op, event.Path = trace.Unlink, path.Join(texts...)
	case strings.HasPrefix(name, "renameat"):
		event.Op, event.Path, event.NewPath = trace.Rename, path.Join(texts[:2]...), path.Join(texts[2:]...)
	case name == "pwrite64":
		event.Op, event.Data = trace.Write, []byte(texts[1])
		event.Offset, err = strconv.ParseInt(lastArgument, 10, 64)
	case name == "ftruncate":
		event.Op = trace.Truncate
		event.Offset, err = strconv.ParseInt(lastArgument, 10, 64)
	case name == "fsetxattr":
		event.Op, event.Name, event.Data = trace.Setxattr, texts[1], []byte(texts[2])
	case name == "fsync":
		event.Op = trace.Fsync
	case name == "fdatasync":
		event.Op = trace.Fdatasync
	default:
		err = fmt.Errorf("unexpected system call %s on %q", name, texts[0])
	}
	return event, true, err
}

func formatEvent(event trace.Event) string {
	return fmt.Sprintf("%v %q %q %q %d %x", event.Op, event.Path, event.NewPath, event.Name, event.Offset, event.Data)
}

// parseStrace returns the changes and syncs below dataDirectory/SERVER, by server.
func parseStrace(t *testing.T, log, dataDirectory string) map[string][]string {
	t.Helper()
	eventsByServer := map[string][]string{}
	for line := range strings.Lines(log) {
		match := straceLine.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		var texts []string
		for _, escaped := range straceString.FindAllStringSubmatch(match[2], -1) {
			text, err := hex.DecodeString(strings.ReplaceAll(escaped[1], `\x`, ""))
			requireNoError(t, err)
			texts = append(texts, string(text))
		}
		index := slices.IndexFunc(texts, func(text string) bool { return strings.HasPrefix(text, dataDirectory+"/") })
		// The recorder itself makes the servers' directories, by their absolute paths.
		if index < 0 || match[1] == "mkdirat" && index > 0 && path.Dir(texts[index]) == dataDirectory {
			continue
		}
		server, _, _ := strings.Cut(strings.TrimPrefix(texts[index], dataDirectory+"/"), "/")
		event, isChange, err := parseSystemCall(match[1], match[2], texts)
		requireNoError(t, err)
		if isChange {
			root := dataDirectory + "/" + server
			event.Path, event.NewPath = path.Join("/", strings.TrimPrefix(event.Path, root)), strings.TrimPrefix(event.NewPath, root)
			eventsByServer[server] = append(eventsByServer[server], formatEvent(event))
		}
	}
	return eventsByServer
}

// TestRecorderAgreesWithStrace compares, on one run, each server's recorded disk calls with the
// system calls that strace saw: their order, paths, offsets and data.
func TestRecorderAgreesWithStrace(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("strace is not installed")
	}
	for _, model := range []string{"ext4-ordered", "posix"} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			directory, err := filepath.EvalSymlinks(t.TempDir())
			requireNoError(t, err)
			logPath, tracePath, dataDirectory := directory+"/strace.log", directory+"/output.trace", directory+"/data"
			output, err := exec.CommandContext(t.Context(), "strace", "-f", "-y", "-xx", "-s", "1048576", "--successful-only", "--seccomp-bpf",
				"-e", "trace=%file,%desc", "-e", "raw=read", "-e", "signal=none", "-o", logPath,
				stripefsPath, "record", "--model", model, "--output", tracePath, "--data-directory", dataDirectory, everyCallScript).CombinedOutput()
			if err != nil {
				t.Fatalf("strace: %v\n%s", err, output)
			}
			log, err := os.ReadFile(logPath)
			requireNoError(t, err)
			recorded, err := trace.ReadFile(tracePath)
			requireNoError(t, err)
			compareEvents(t, recorded, parseStrace(t, string(log), dataDirectory))
		})
	}
}

func compareEvents(t *testing.T, recorded *trace.Trace, expectedByServer map[string][]string) {
	t.Helper()
	actualByServer, operations, callCount := map[string][]string{}, map[trace.Op]bool{}, 0
	for _, event := range slices.Concat(recorded.Setup, recorded.Events) {
		if event.Op.IsDiskCall() {
			name := recorded.Processes[event.Process]
			actualByServer[name], operations[event.Op] = append(actualByServer[name], formatEvent(event)), true
			callCount++
		}
	}
	// Servers use 10 kinds of disk calls, and no local rename on the model posix.
	if delete(operations, trace.Rename); len(operations) != 9 {
		t.Errorf("the workload made the disk calls %v, expected 9 kinds besides rename", operations)
	}
	for _, server := range recorded.Servers {
		actual, expected := actualByServer[server.Name], expectedByServer[server.Name]
		actual, expected = append(actual, "end"), append(expected, "end")
		for index := range min(len(actual), len(expected)) {
			if actual[index] != expected[index] {
				t.Fatalf("%s, call %d: recorded %.200s, but strace saw %.200s", server.Name, index, actual[index], expected[index])
			}
		}
	}
	t.Logf("%d disk calls agree", callCount)
}
