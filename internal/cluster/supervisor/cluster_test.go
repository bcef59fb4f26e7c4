package supervisor_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/cli"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

// TestMain makes the test binary act as crashcut when its first argument is a command.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// startCommand starts crashcut as a process that the end of the test terminates.
func startCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.Command(testutil.RequireValue(os.Executable())(t), arguments...)
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() })
	return command
}

// requireStatus runs crashcut in this process, and checks its exit status and a part of its output.
func requireStatus(t *testing.T, expectedStatus int, expectedText string, arguments ...string) {
	t.Helper()
	var output bytes.Buffer
	if status := cli.Execute(t.Context(), arguments, &output, &output); status != expectedStatus ||
		!strings.Contains(output.String(), expectedText) {
		t.Fatalf("%v: exit status %d, expected %d and %q in:\n%s", arguments, status, expectedStatus, expectedText, &output)
	}
}

func startCluster(t *testing.T, directory string) (*exec.Cmd, *credentials.Credential) {
	t.Helper()
	path := filepath.Join(directory, credentials.ClientFileName)
	_ = os.Remove(path)
	command := startCommand(t, "cluster", "up", "--workers", "2", "--data-directory", directory)
	testutil.WaitUntil(t, "client.json exists", func() bool { _, err := os.Stat(path); return err == nil })
	return command, testutil.RequireValue(credentials.ReadFile(path))(t)
}

// readProcessID returns 0 while the child is not running.
func readProcessID(directory, name string) int {
	text, _ := os.ReadFile(filepath.Join(directory, "pids", name+".pid"))
	processID, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return processID
}

func isRunning(processID int) bool {
	status, err := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/stat")
	return err == nil && !bytes.Contains(status, []byte(") Z "))
}

func TestClusterRestartsItsChildrenAndItself(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "données du cluster")
	supervisor, operator := startCluster(t, directory)
	requireStatus(t, 0, "worker-2", "nodes", "--config", filepath.Join(directory, credentials.ClientFileName))
	requireStatus(t, 5, "in use", "cluster", "up", "--data-directory", directory)
	hash := testutil.RequireValue(blobstore.NewClient(operator).UploadBytes(t.Context(), []byte("content")))(t)

	names := []string{"coordinator-1", "coordinator-2", "coordinator-3", "worker-1", "worker-2"}
	for _, name := range []string{"coordinator-2", "worker-1"} {
		killed := readProcessID(directory, name)
		if killed == 0 || syscall.Kill(killed, syscall.SIGKILL) != nil {
			t.Fatalf("%s is not running", name)
		}
		testutil.WaitUntil(t, name+" restarts", func() bool { return !slices.Contains([]int{0, killed}, readProcessID(directory, name)) })
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		var children []int
		for _, name := range names {
			children = append(children, readProcessID(directory, name))
		}
		if _, err := supervisor.Process.Signal(signal), supervisor.Wait(); signal == syscall.SIGTERM && err != nil {
			t.Errorf("shutdown: %v", err)
		}
		testutil.WaitUntil(t, "the children exit", func() bool { return !slices.ContainsFunc(children, isRunning) })
		supervisor, _ = startCluster(t, directory)
		testutil.RequireValue(blobstore.NewClient(operator).DownloadBytes(t.Context(), hash))(t)
	}
}

func TestClusterReportsAChildThatCannotStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	missing := filepath.Join(directory, "missing")
	command := exec.Command(testutil.RequireValue(os.Executable())(t), "cluster", "up", "--coordinators", "1", "--workers", "1",
		"--data-directory", directory, "--scratch-directory", missing)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 5 ||
		!bytes.Contains(output, []byte("worker-1 did not start")) ||
		!bytes.Contains(output, []byte(missing)) {
		t.Errorf("exit status %d:\n%s", command.ProcessState.ExitCode(), output)
	}
	requireStatus(t, 5, "1 coordinators, not 3", "cluster", "up", "--data-directory", directory)
	requireStatus(t, 2, "expected 3 or 5", "cluster", "up", "--coordinators", "2", "--data-directory", directory)
}

func findFreeAddress(t *testing.T) string {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	return listener.Addr().String()
}

func TestSeparateNodesWithIssuedCredentials(t *testing.T) {
	directory, coordinatorAddress, storageAddress := t.TempDir(), findFreeAddress(t), findFreeAddress(t)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	initialize := []string{
		"cluster",
		"init",
		"--coordinators",
		coordinatorAddress,
		"--storage-nodes",
		storageAddress,
		"--output-directory",
		directory,
	}
	requireStatus(t, 0, "", initialize...)
	requireStatus(t, 2, "already exists", initialize...)
	requireStatus(t, 0, "", "cluster", "issue", "ada", "--authority", getPath("authority.json"), "--output", getPath("ada.json"))
	requireStatus(t, 2, "has the role developer, expected worker", "worker", "--credentials", getPath("ada.json"),
		"--data-directory", getPath("worker"))

	startCommand(t, "coordinator", "--credentials", getPath("coordinator.json"), "--data-directory", getPath("coordinator"),
		"--address", coordinatorAddress)
	startCommand(t, "storage", "--credentials", getPath("coordinator.json"), "--data-directory", getPath("storage"), "--address",
		storageAddress)
	developer := testutil.RequireValue(credentials.ReadFile(getPath("ada.json")))(t)
	testutil.WaitUntil(t, "both nodes store a blob", func() bool {
		_, err := blobstore.NewClient(developer).UploadBytes(t.Context(), []byte("content"))
		return err == nil
	})
	if copies := testutil.RequireValue(filepath.Glob(getPath("storage/v1/*")))(t); len(copies) != 1 {
		t.Errorf("the storage node has the copies %v, expected one", copies)
	}

	requireStatus(t, 0, "", "cluster", "revoke", "ada", "--config", getPath("client.json"))
	testutil.WaitUntil(t, "the storage node rejects the revoked developer", func() bool {
		response := testutil.RequireValue(developer.NewHTTPClient(credentials.Coordinator).Get("https://" + storageAddress + "/metrics"))(t)
		defer response.Body.Close()
		return response.StatusCode == 403
	})
}
