package crashdump

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestExhaustedMemoryGivesOneLine(t *testing.T) {
	const variable = "CRASHDUMP_TEST_ALLOCATES"
	if os.Getenv(variable) != "" {
		runtime.KeepAlive(make([]byte, 1<<47))
	}
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = []string{variable + "=1"}
	output, _ := command.CombinedOutput()
	actual := Summarize("printed\n" + string(output))
	if !strings.HasPrefix(actual, "printed\nout of memory;") || strings.Count(actual, "\n") != 1 {
		t.Errorf("the summary is %q, expected the printed line and one more", actual)
	}
	const otherCrash = "panic: index out of range\n\ngoroutine 1 [running]:\nmain.main()"
	if actual := Summarize(otherCrash); actual != otherCrash {
		t.Errorf("a panic became %q", actual)
	}
}
