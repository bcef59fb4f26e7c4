package checker

import (
	"fmt"
	"io"

	"lakemoor.example/crashcut/internal/checker/observer"
)

// shellScript replaces the observer on other architectures. It runs the checker once per input line and prints its exit
// status. One shell serves many images because a sandbox takes longer to start than a small checker to run. Its
// arguments are the runner's directory and the image directory.
const shellScript = `export HOME="$1/` + workName + `" TMPDIR="$1/` + workName + `"
while read -r _; do
	chmod -R u+rwx "$TMPDIR"; rm -rf "$TMPDIR" && mkdir "$TMPDIR" && cd "$TMPDIR" || exit
	"$1/` + programName + `" "$2" "$1/` + outputName + `" </dev/null >"$1/` + logName + `" 2>&1
	echo $?
done`

func (r *Runner) listShellCommand() []string {
	return []string{"/bin/sh", "-c", shellScript, "sh", r.directory.Name(), r.imageDirectory}
}

func newShellExchange(requests io.Writer, replies io.Reader) exchangeFunc {
	return func(observer.Request) (observer.Run, error) {
		run := observer.Run{HasModifiedImage: true}
		_, err := fmt.Fprintln(requests)
		if err == nil {
			_, err = fmt.Fscanln(replies, &run.Status)
		}
		return run, err
	}
}
