// Package recordbatch lets one record command of a target record several scripts on the same server processes.
//
// If Variable is set, the command does not exit after a success. It prints Acknowledgement, and reads the next Request
// from its standard input as a line of JSON. A target that ignores Variable is started once per script.
package recordbatch

import (
	"encoding/json"
	"fmt"
	"os"
)

const (
	// Variable is the environment variable that enables the protocol.
	Variable = "CRASHCUT_RECORD_BATCH"
	// TargetVariable holds the hash of the started file, a space and its path, so that a short command need not hash itself.
	TargetVariable = "CRASHCUT_RECORD_TARGET"
	// Acknowledgement differs from all that a script prints, which is escaped.
	Acknowledgement = "\x00recorded\n"
)

// Request holds the arguments that differ between two recordings. A path need not be UTF-8.
type Request struct {
	ScriptPath, OutputPath []byte
	Seed                   uint64
}

// ReadNextRequest acknowledges a recording, and waits for the next request or the end of the input.
func ReadNextRequest() (request Request, exists bool) {
	if os.Getenv(Variable) == "" {
		return request, false
	}
	fmt.Print(Acknowledgement)
	err := json.NewDecoder(os.Stdin).Decode(&request)
	return request, err == nil
}
