package cases

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/test/testutil"
)

const defaultCommandTimeout = 5 * time.Minute

var verdictPattern = regexp.MustCompile(`(?m)^(?:PASSED|BOUNDED|FAILED|ACCEPTED|UNKNOWN|ERROR)\b`)

// verdictCase is the state of one datadriven file, whose commands doc.go lists.
type verdictCase struct {
	programPath, directory string
	// output is the standard output and error of the last run of the program.
	output string
	// violation describes the last result that was that of a known bug.
	violation error
}

func runVerdictCase(t *testing.T, path, programPath string) {
	skipUnlessSelected(t, "parallel")
	t.Parallel()
	c := &verdictCase{programPath: programPath, directory: t.TempDir()}
	datadriven.RunTest(t, path, c.runDirective)
	if c.violation != nil {
		testutil.ExpectKnownBug(t, t.Name(), c.violation)
	}
}

func (c *verdictCase) runDirective(t *testing.T, data *datadriven.TestData) string {
	switch data.Cmd {
	case "file":
		c.writeFile(t, data.CmdArgs[0].Key, data.Input+"\n")
		return ""
	case "edit":
		source := testutil.RequireValue(os.ReadFile(filepath.Join(c.directory, data.CmdArgs[0].Key)))(t)
		edited, err := applyHunks(string(source), data.Input)
		if err != nil {
			data.Fatalf(t, "%v", err)
		}
		c.writeFile(t, data.CmdArgs[1].Key, edited)
		return ""
	case "match":
		return strings.Join(testutil.RequireValue(regexp.Compile("(?m)"+data.Input))(t).FindAllString(c.output, -1), "\n")
	default:
		return c.runSubcommand(t, data)
	}
}

func (c *verdictCase) writeFile(t *testing.T, name, content string) {
	path := filepath.Join(c.directory, name)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
		t.Fatal(err)
	}
}

var (
	hunkPattern   = regexp.MustCompile(`^((?:-.*\n)+)((?:\+.*\n)*)`)
	prefixPattern = regexp.MustCompile(`(?m)^[-+]`)
)

// applyHunks replaces the lines "-OLD" of each hunk, which must occur in source, by its lines "+NEW", at every occurrence.
func applyHunks(source, hunks string) (string, error) {
	source = "\n" + source
	for hunks += "\n"; hunks != ""; {
		match := hunkPattern.FindStringSubmatch(hunks)
		if match == nil {
			return "", fmt.Errorf("the hunk %q does not begin with -", hunks)
		}
		oldLines := "\n" + prefixPattern.ReplaceAllString(match[1], "")
		if !strings.Contains(source, oldLines) {
			return "", fmt.Errorf("the file does not contain the lines %q", oldLines[1:])
		}
		source = strings.ReplaceAll(source, oldLines, "\n"+prefixPattern.ReplaceAllString(match[2], ""))
		hunks = hunks[len(match[0]):]
	}
	return source[1:], nil
}

// runSubcommand returns the verdicts and the exit status of the program.
func (c *verdictCase) runSubcommand(t *testing.T, data *datadriven.TestData) string {
	arguments := []string{data.Cmd}
	timeout := defaultCommandTimeout
	knownBugVerdict := ""
	for _, argument := range data.CmdArgs {
		switch {
		case argument.Key == "timeout":
			timeout = testutil.RequireValue(time.ParseDuration(argument.Vals[0]))(t)
		case argument.Key == "known-bug":
			knownBugVerdict = argument.Vals[0]
		case strings.Contains(argument.Key, "*"):
			arguments = append(arguments, testutil.RequireValue(filepath.Glob(filepath.Join(c.directory, argument.Key)))(t)...)
		default:
			arguments = append(arguments, argument.String())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.programPath, arguments...)
	command.Dir = c.directory
	command.Env = append(os.Environ(), "CRASHCUT_CONFIG=", "TMPDIR="+t.TempDir())
	command.Stdout = &stdout
	command.Stderr = &stderr
	command.WaitDelay = outputTimeout
	err := command.Run()
	c.output = stdout.String() + stderr.String()
	t.Logf("crashcut %s\n%s", strings.Join(arguments, " "), c.output)
	if command.ProcessState.ExitCode() < 0 {
		data.Fatalf(t, "crashcut %s has no exit status (timeout %s): %v", data.Cmd, timeout, cmp.Or(ctx.Err(), err))
	}
	verdicts := verdictPattern.FindAllString(stdout.String(), -1)
	result := strings.Join(append(verdicts, fmt.Sprint("exit status ", command.ProcessState.ExitCode())), ", ")
	if knownBugVerdict == "" {
		return result
	}
	if strings.Join(verdicts, ",") != knownBugVerdict {
		data.Fatalf(t, "the result is %q, not the known bug's %s: remove known-bug and its line in docs/known-issues.md", result, knownBugVerdict)
	}
	c.violation = fmt.Errorf("%s: the result is %q, expected %q", data.Pos, result, strings.TrimSpace(data.Expected))
	return data.Expected
}

func TestApplyHunks(t *testing.T) {
	const source = "a = 1\nba = 1\nc\n"
	for hunks, expected := range map[string]string{
		"-a = 1\n+a = 2":          "a = 2\nba = 1\nc\n",
		"-a = 1\n+\n-c\n+c\n+  d": "\nba = 1\nc\n  d\n",
		"-ba = 1\n-c":             "a = 1\n",
		"-a = 2\n+a = 3":          "",
		"+d":                      "",
	} {
		if actual, err := applyHunks(source, hunks); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("the hunks %q give %q and the error %v, expected %q", hunks, actual, err, expected)
		}
	}
}
