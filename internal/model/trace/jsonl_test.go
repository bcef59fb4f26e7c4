package trace

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const jsonHeaderLine = `{"format": "crashcut-trace", "version": 1, "servers": [{"name": "s0"}]}` + "\n"

// The server's events are listed before the send that they wait for.
const jsonSample = jsonHeaderLine + `{"process": "s0", "setup": true, "op": "create", "path": "/é a"}
{"process": "s0", "op": "receive", "message": "m1"}
{"process": "s0", "op": "write", "path": "/é a", "offset": 3, "data": "aGk=", "source": {"function": "f", "file": "f.c", "line": 4}}
{"process": "s0", "op": "fsync", "path": "/é a", "concurrent_count": 1, "timestamp": 1.5}
{"process": "client0", "op": "send", "message": "m1"}
{"process": "client0", "op": "mark", "label": "saved"}
`

func TestJSONLinesAcceptsCommonEncodings(t *testing.T) {
	expected := &Trace{
		Servers: []Server{{Name: "s0", Model: DefaultModel, SectorSize: PageSize}}, Processes: []string{"s0", "client0"}, Sites: []Site{{Function: "f", File: "f.c", Line: 4}},
		Setup: []Event{{Op: Create, Path: "/é a", Call: None, Site: None}},
		Events: []Event{
			{Op: Send, Process: 1, Call: None, Site: None},
			{Op: Receive, Call: None, Site: None},
			{Op: Write, Path: "/é a", Offset: 3, Data: []byte("hi"), Call: None},
			{Op: Fsync, Path: "/é a", ConcurrentCount: 1, Call: None, Site: None},
			{Op: Mark, Process: 1, Name: "saved", Call: None, Site: None},
		},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(jsonSample)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain": jsonSample, "byte order mark": "\ufeff" + jsonSample, "UTF-16": utf16, "no final newline": strings.TrimSpace(jsonSample),
		"CRLF": strings.ReplaceAll(jsonSample, "\n", "\r\n"), "blank lines": "\n" + strings.ReplaceAll(jsonSample, "\n", "\n \t\n"),
	} {
		if parsed, err := ParseJSONLines("t.jsonl", strings.NewReader(text)); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("%s: parsed %+v with the error %v", name, parsed, err)
		}
	}
}

func TestJSONLinesErrorsNameLineAndCause(t *testing.T) {
	formatEvents := func(fields ...string) string { return jsonHeaderLine + "{" + strings.Join(fields, "}\n{") + "}" }
	formatMessage := func(process, op, message string) string {
		return `"process": "` + process + `", "op": "` + op + `", "message": "` + message + `"`
	}
	const server, mkdir = `"process": "s0", `, `"process": "s0", "op": "mkdir", "path": "/d"`
	for expected, text := range map[string]string{
		`:1: the file is empty`:                              "",
		`:1: the first line must be the header`:              "{" + mkdir + "}",
		`:1: "version" is 2`:                                 strings.Replace(jsonHeaderLine, "1", "2", 1),
		`:1: server name "../x" is not`:                      strings.Replace(jsonHeaderLine, "s0", "../x", 1),
		`:1: server name ".." is not`:                        strings.Replace(jsonHeaderLine, "s0", "..", 1),
		`:1: server "s0" is listed twice`:                    strings.Replace(jsonHeaderLine, `{"name": "s0"}`, `{"name": "s0"}, {"name": "s0"}`, 1),
		`:1: server "s0": sector_size 1000`:                  strings.Replace(jsonHeaderLine, `"s0"`, `"s0", "sector_size": 1000`, 1),
		`:2: the line is not one JSON object`:                jsonHeaderLine + `{"process": "s0"`,
		`:2: the line is not valid UTF-8`:                    formatEvents(server + "\"op\": \"create\", \"path\": \"/\xe9\""),
		`:2: op "chmod" is not one of`:                       formatEvents(server + `"op": "chmod"`),
		`:2: truncate lacks the field "size"`:                formatEvents(server + `"op": "truncate", "path": "/a"`),
		`:2: field "offset" cannot be the JSON string`:       formatEvents(server + `"op": "write", "offset": "1"`),
		`:1: json: unknown field "sectorsize"`:               strings.Replace(jsonHeaderLine, `"s0"`, `"s0", "sectorsize": 512`, 1),
		`:2: json: unknown field "concurrent"`:               formatEvents(server + `"op": "fsync", "path": "/", "concurrent": 1`),
		`:2: fsync lacks the field "length"`:                 formatEvents(server + `"op": "fsync", "path": "/", "offset": 1`),
		`:2: the "length" of fsync is 0`:                     formatEvents(server + `"op": "fsync", "path": "/", "offset": 1, "length": 0`),
		`:2: fsync cannot have the field "size"`:             formatEvents(server + `"op": "fsync", "path": "/", "size": 1`),
		`:2: syncfs cannot have a range`:                     formatEvents(server + `"op": "syncfs", "length": 1`),
		`:2: illegal base64`:                                 formatEvents(server + `"op": "write", "data": "!"`),
		`:2: offset or size -1 is negative`:                  formatEvents(server + `"op": "truncate", "path": "/a", "size": -1`),
		`:2: create "/../a": a path must be absolute`:        formatEvents(server + `"op": "create", "path": "/../a"`),
		`:2: fsync "/a": no such file`:                       formatEvents(server + `"setup": true, "op": "fsync", "path": "/a"`),
		`:2: fsync "/": handle 3: bad file descriptor`:       formatEvents(server + `"op": "fsync", "path": "/", "handle": 3`),
		`:2: process "c" calls syncfs but is not`:            formatEvents(`"process": "c", "op": "syncfs"`),
		`:2: mark is not a disk call`:                        formatEvents(server + `"setup": true, "op": "mark", "label": ""`),
		`:3: rename "/d" to "/d/e": invalid argument`:        formatEvents(mkdir, server+`"op": "rename", "path": "/d", "new_path": "/d/e"`),
		`:3: create "/l/a": symbolic links are not followed`: formatEvents(server+`"op": "symlink", "path": "/l", "target": "/"`, server+`"op": "create", "path": "/l/a"`),
		`:4: mkdir "/d": file exists`:                        formatEvents(formatMessage("s0", "receive", "m"), mkdir, mkdir, formatMessage("c", "send", "m")),
		`:3: duplicate send of message "m": the first is`:    formatEvents(formatMessage("a", "send", "m"), formatMessage("b", "send", "m")),
		`:3: duplicate receive of message "m"`:               formatEvents(formatMessage("a", "receive", "m"), formatMessage("b", "receive", "m")),
		`:3: receive of "n": the message is unmatched`:       formatEvents(formatMessage("a", "receive", "m"), formatMessage("b", "receive", "n"), formatMessage("b", "send", "m")),
		`:2: receive of "m": the messages are cyclic`: formatEvents(formatMessage("a", "receive", "m"), formatMessage("a", "send", "n"),
			formatMessage("b", "receive", "n"), formatMessage("b", "send", "m")),
	} {
		if _, err := ParseJSONLines("t.jsonl", strings.NewReader(text)); err == nil || !strings.HasPrefix(err.Error(), "t.jsonl"+expected) {
			t.Errorf("the error is %v, expected t.jsonl%s", err, expected)
		}
	}
}

func FuzzParseJSONLines(f *testing.F) {
	f.Add(jsonSample)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseJSONLines("t.jsonl", strings.NewReader(text))
		if err != nil {
			return
		}
		if decoded, err := Decode(encodeTrace(t, parsed)); err != nil || len(decoded.Events) != len(parsed.Events) {
			t.Fatalf("an accepted trace does not round-trip: %v", err)
		}
	})
}
