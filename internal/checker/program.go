package checker

import (
	"bytes"
	"fmt"
	"os"
)

// ReadProgram returns the content of the checker at path, or the reason why Linux cannot execute it.
func ReadProgram(path string) ([]byte, error) {
	program, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the checker: %w", err)
	}
	firstLine, _, _ := bytes.Cut(program, []byte("\n"))
	switch {
	case bytes.HasPrefix(program, []byte("\x7fELF")):
	case bytes.HasPrefix(program, []byte("\ufeff")):
		return nil, fmt.Errorf("%s: the checker starts with a byte order mark, which Linux cannot execute; save it without one", path)
	case !bytes.HasPrefix(program, []byte("#!")):
		return nil, fmt.Errorf("%s: the checker is neither an ELF executable nor a script with a #! line", path)
	case bytes.HasSuffix(firstLine, []byte("\r")):
		return nil, fmt.Errorf("%s: the checker has CRLF line ends, which Linux cannot execute; save it with LF", path)
	}
	return program, nil
}
