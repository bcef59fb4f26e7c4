package cases

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/test/testutil"
)

const (
	caseTimeout = 10 * time.Minute
	// outputTimeout bounds the wait for descendants that keep the output of a command open.
	outputTimeout = 10 * time.Second
	// The ranges lie below the kernel's ephemeral ports. There are more of them than cases that run at once.
	firstPort, portsPerCase, portRangeCount = 12000, 32, 128
	exclusivePort                           = firstPort + portRangeCount*portsPerCase
)

var (
	shouldRunCases   = flag.Bool("cases", false, "run the cases, which take minutes")
	selectedCases    = flag.String("only", "", "run only the cases that are \"exclusive\" or \"parallel\"; the two kinds use different ports")
	directivePattern = regexp.MustCompile(`(?m)^# (requires|exclusive|known-bug)(?:: (.*))?$`)
)

func TestCases(t *testing.T) {
	if !*shouldRunCases {
		t.Skip("the cases run only with -cases")
	}
	if !slices.Contains([]string{"", "exclusive", "parallel"}, *selectedCases) {
		t.Fatalf("-only is %q, expected exclusive or parallel", *selectedCases)
	}
	programDirectory := testutil.BuildPrograms("-trimpath", "-buildvcs=false", "../../cmd/...")
	t.Cleanup(func() { os.RemoveAll(programDirectory) })
	environment := append(os.Environ(), "PATH="+programDirectory+":"+os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1",
		"SOURCE_DIRECTORY="+testutil.RequireValue(filepath.Abs("../.."))(t))
	freePortRanges := make(chan int, portRangeCount)
	for index := range portRangeCount {
		freePortRanges <- firstPort + index*portsPerCase
	}
	for _, scriptPath := range testutil.RequireValue(filepath.Glob("testdata/*/*/run.sh"))(t) {
		t.Run(strings.TrimPrefix(filepath.Dir(scriptPath), "testdata/"), func(t *testing.T) { runCase(t, scriptPath, environment, freePortRanges) })
	}
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/*/*.txt"))(t) {
		name := strings.TrimSuffix(strings.TrimPrefix(path, "testdata/"), ".txt")
		t.Run(name, func(t *testing.T) { runVerdictCase(t, path, filepath.Join(programDirectory, "crashcut")) })
	}
}

func skipUnlessSelected(t *testing.T, kind string) {
	if *selectedCases != "" && *selectedCases != kind {
		t.Skipf("the case is %s, and -only is %s", kind, *selectedCases)
	}
}

func runCase(t *testing.T, scriptPath string, environment []string, freePortRanges chan int) {
	directives := map[string][]string{}
	for _, match := range directivePattern.FindAllStringSubmatch(string(testutil.RequireValue(os.ReadFile(scriptPath))(t)), -1) {
		directives[match[1]] = strings.Fields(match[2])
	}
	for _, requirement := range directives["requires"] {
		switch {
		case filepath.IsAbs(requirement):
			if _, err := os.Stat(requirement); err != nil {
				t.Skip(err)
			}
		case requirement != "root":
			testutil.RequirePrograms(t, requirement)
		case os.Geteuid() != 0:
			t.Skip("the case needs user ID 0")
		}
	}
	port := exclusivePort
	if _, isExclusive := directives["exclusive"]; isExclusive {
		skipUnlessSelected(t, "exclusive")
	} else {
		skipUnlessSelected(t, "parallel")
		t.Parallel()
		port = <-freePortRanges
		defer func() { freePortRanges <- port }()
	}
	violation := runScript(t, scriptPath, append(slices.Clip(environment), fmt.Sprint("FIRST_PORT=", port)))
	options, isKnownBug := directives["known-bug"]
	if isKnownBug && (violation != nil || !slices.Contains(options, "timing")) {
		testutil.ExpectKnownBug(t, t.Name(), violation)
	}
	if violation != nil {
		t.Fatal(violation)
	}
}

// runScript returns an error with the script's output if it shows its bug, and ends the test if its set-up fails.
func runScript(t *testing.T, scriptPath string, environment []string) (violation error) {
	ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, testutil.RequireValue(filepath.Abs(scriptPath))(t))
	command.Env, command.WaitDelay = environment, outputTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() == 1 {
		return fmt.Errorf("%s shows its bug:\n%s", scriptPath, output)
	}
	if err != nil {
		t.Fatalf("the set-up of %s failed: %v\n%s", scriptPath, err, output)
	}
	return nil
}
