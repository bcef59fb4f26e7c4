// Package recording is the first unit of a job that is submitted as a script. It runs the target's record command, and
// the job's other units then have the resulting trace.
package recording

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

const (
	// scriptHeader precedes the encoding of a Script.
	scriptHeader = "crashcut-script 1\n"

	// ScriptDirectory is the name of the script's directory in the messages of the target.
	ScriptDirectory = "SCRIPT_DIRECTORY"
)

// Disks describes the disks of the servers and the executions of a recording. A zero field means the target's default.
type Disks struct {
	// MetadataModel and StorageModel take precedence over Model.
	Model, MetadataModel, StorageModel string
	SectorSize                         int
	ExecutionLimit                     int
}

// ListArguments returns the target's record command with its flags.
func (d Disks) ListArguments(seed uint64, outputPath string) []string {
	arguments := []string{"record", "--seed", strconv.FormatUint(seed, 10), "--output", outputPath}
	for _, flag := range [][2]string{{"--model", d.Model}, {"--metadata-model", d.MetadataModel}, {"--storage-model", d.StorageModel}} {
		if flag[1] != "" {
			arguments = append(arguments, flag[:]...)
		}
	}
	if d.SectorSize != 0 {
		arguments = append(arguments, "--sector-size", strconv.Itoa(d.SectorSize))
	}
	if d.ExecutionLimit != 0 {
		arguments = append(arguments, "--executions", strconv.Itoa(d.ExecutionLimit))
	}
	return arguments
}

// Script determines a trace, together with a target.
type Script struct {
	// Main is a key of Files, whose names are relative to the directory of Main.
	Main  string
	Files map[string][]byte
	Seed  uint64
	Disks Disks
}

// Encode returns the blob that job.Spec.Trace names.
func (s Script) Encode() []byte { return append([]byte(scriptHeader), codec.MustMarshal(s)...) }

func decodeScript(data []byte) (decoded Script, err error) {
	encoded, hasHeader := bytes.CutPrefix(data, []byte(scriptHeader))
	if !hasHeader {
		return decoded, fmt.Errorf("the stored script starts with %.24q, expected %q", data, scriptHeader)
	}
	return decoded, codec.Unmarshal(encoded, &decoded)
}

// ReadScript returns the script in a blob.
func ReadScript(ctx context.Context, environment job.Environment, hash digest.Hash) (Script, error) {
	data, err := job.ReadBlob(ctx, environment, hash)
	if err != nil {
		return Script{}, err
	}
	return decodeScript(data)
}

// HashWithoutName is trace.HashWithoutName for a file with the encoding of a Script.
func HashWithoutName(path string) (name string, hash digest.Hash, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", hash, err
	}
	source, err := decodeScript(data)
	if err != nil {
		return "", hash, err
	}
	name = source.Main
	source.Main, source.Files[""] = "", source.Files[name]
	delete(source.Files, name)
	return name, digest.HashBytes(source.Encode()), nil
}

// WriteFiles creates the files of a script below directory.
func WriteFiles(directory string, files map[string][]byte) error {
	for name, content := range files {
		if !filepath.IsLocal(name) {
			return fmt.Errorf("the script name %q is outside the workload's directory", name)
		}
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}
