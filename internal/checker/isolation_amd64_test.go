package checker

import "testing"

func TestOwnFilesAndSocketsBehaveAlikeInEachRun(t *testing.T) {
	const serveOnce = "import socket; s = socket.socket(); s.bind(('127.0.0.1', 4711)); s.listen(); " +
		"c = socket.create_connection(s.getsockname()); s.accept()[0].close(); c.recv(1)"
	const forkInDirectory = "os.mkdir('copy'); os.access('/crashcut/fork', 0); os.listdir('copy'); os.rmdir('copy')"
	requireResults(t, map[string]string{
		shell + `cp -r "$1/disk" copy; test "$(ls -U copy | xargs)" = "a b c d e f"`:        "pass",
		shell + `cp "$1"/disk/* /dev/shm; test "$(ls -U /dev/shm | xargs)" = "a b c d e f"`: "pass",
		shell + `cp "$1/disk/lost" /tmp/extracted; grep -q x /tmp/extracted`:                "status 2",
		python + forkInDirectory:      "pass",
		python + useImage + serveOnce: "pass",
	})
}

func TestImportWithFallbackKeepsTheVerdict(t *testing.T) {
	const tryImport = python + useImage + "try: import absent\nexcept ImportError: "
	const judgeOutput = "\nexit(3 * bool(open(sys.argv[2]).read()))"
	requireResults(t, map[string]string{
		tryImport + "absent = str" + judgeOutput:                                           "status 3",
		tryImport + "print('no progress bar')" + judgeOutput:                               "status 3",
		tryImport + "absent = None\nabsent.sum([3]) if absent else sum([3])" + judgeOutput: "status 3",
		tryImport + "status = 3\nexit(status)":                                             "missing: it needs the Python module absent",
		tryImport + "absent = None\nif not absent: exit(3)":                                "missing: it needs the Python module absent",
		tryImport + "absent = None\nif absent: exit(0)\nexit(3)":                           "missing: it needs the Python module absent",
		tryImport + "sys.exit(3)":                                                          "missing: it needs the Python module absent",
		tryImport + "import other as absent":                                               "missing: it needs the Python module other",
	})
}

func TestCaughtImportErrorIsNoVerdict(t *testing.T) {
	requireResults(t, map[string]string{
		python + useImage + "try: import absent\nexcept Exception: sys.exit(3)":        "missing: it needs the Python module absent",
		python + "try: import absent\nexcept ImportError: pass" + useImage + "exit(3)": "missing: it needs the Python module absent",
	})
}
