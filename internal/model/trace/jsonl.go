package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// MaxLineBytes limits one line of a JSON Lines trace.
const MaxLineBytes = 1 << 30

const jsonFormat, jsonVersion = "crashcut-trace", 1

type jsonHeader struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Servers []struct {
		Name       string  `json:"name"`
		Model      *string `json:"model"`
		SectorSize *int    `json:"sector_size"`
	} `json:"servers"`
}

// jsonEvent is one line. A nil field is absent.
type jsonEvent struct {
	Process         *string `json:"process"`
	Op              *string `json:"op"`
	IsSetup         bool    `json:"setup"`
	Path            *string `json:"path"`
	NewPath         *string `json:"new_path"`
	Name            *string `json:"name"`
	Target          *string `json:"target"`
	Label           *string `json:"label"`
	Message         *string `json:"message"`
	Offset          *int64  `json:"offset"`
	Length          *int64  `json:"length"`
	Size            *int64  `json:"size"`
	Data            *[]byte `json:"data"`
	ConcurrentCount int32   `json:"concurrent_count"`
	Handle          int32   `json:"handle"`
	Source          *Site   `json:"source"`
	// Timestamp is ignored.
	Timestamp any `json:"timestamp"`
}

// jsonMessage holds the lines of a message's send and receive, or 0.
type jsonMessage struct {
	name                  string
	sendLine, receiveLine int
}

type jsonParser struct {
	trace *Trace
	// line is the line that is being parsed, or that an error refers to.
	line, headerLine       int
	setupLines, eventLines []int
	processIndexes         map[string]int32
	messageIndexes         map[string]int32
	siteIndexes            map[Site]int32
	messages               []jsonMessage
}

// ParseJSONLines returns the validated trace in the interchange format, with its events sorted by
// SortEvents. An error starts with fileName and a line number.
func ParseJSONLines(fileName string, input io.Reader) (*Trace, error) {
	parser := &jsonParser{trace: &Trace{}, processIndexes: map[string]int32{}, messageIndexes: map[string]int32{}, siteIndexes: map[Site]int32{}}
	err := parser.parseLines(input)
	if err == nil {
		err = parser.sortAndValidate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", fileName, parser.line, err)
	}
	return parser.trace, nil
}

func (p *jsonParser) parseLines(input io.Reader) error {
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, MaxLineBytes)
	for p.line = 1; scanner.Scan(); p.line++ {
		var err error
		switch text := bytes.TrimSpace(scanner.Bytes()); {
		case len(text) == 0:
		case !utf8.Valid(text):
			err = errors.New("the line is not valid UTF-8")
		case p.headerLine == 0:
			p.headerLine, err = p.line, p.parseHeader(text)
		default:
			err = p.parseEvent(text)
		}
		if err != nil {
			return err
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("the line exceeds the limit of %d bytes", MaxLineBytes)
	} else if err != nil {
		return err
	}
	if p.headerLine == 0 {
		return errors.New("the file is empty: expected a header line")
	}
	return nil
}

// rejectUnknownFields is for the lines in which the default of a misspelled field makes more data durable.
func rejectUnknownFields(text []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// unmarshalLine is json.Unmarshal with errors that name JSON fields instead of Go types.
func unmarshalLine(text []byte, value any) error {
	err := json.Unmarshal(text, value)
	var typeError *json.UnmarshalTypeError
	var syntaxError *json.SyntaxError
	switch {
	case err == nil:
		return nil
	case errors.As(err, &typeError) && typeError.Field != "":
		return fmt.Errorf("field %q cannot be the JSON %.60s, expected %v", typeError.Field, typeError.Value, typeError.Type.Kind())
	case typeError != nil || errors.As(err, &syntaxError):
		return fmt.Errorf("the line is not one JSON object: %w", err)
	}
	return err
}

func (p *jsonParser) parseHeader(text []byte) error {
	var header jsonHeader
	if err := unmarshalLine(text, &header); err != nil {
		return err
	}
	if header.Format != jsonFormat {
		return fmt.Errorf("the first line must be the header: \"format\" is %.60q, expected %q", header.Format, jsonFormat)
	}
	if header.Version != jsonVersion {
		return fmt.Errorf("\"version\" is %d, and this build reads version %d", header.Version, jsonVersion)
	}
	if err := rejectUnknownFields(text, &header); err != nil {
		return err
	}
	for _, listed := range header.Servers {
		server := Server{Name: listed.Name, Model: DefaultModel, SectorSize: PageSize}
		if listed.Model != nil {
			server.Model = *listed.Model
		}
		if listed.SectorSize != nil {
			server.SectorSize = *listed.SectorSize
		}
		p.processIndexes[server.Name] = int32(len(p.trace.Servers))
		p.trace.Servers, p.trace.Processes = append(p.trace.Servers, server), append(p.trace.Processes, server.Name)
	}
	return validateProcesses(p.trace)
}

// internValue returns the index of key, and appends value to list if key is new.
func internValue[Key comparable, Value any](indexes map[Key]int32, list *[]Value, key Key, value Value) int32 {
	index, exists := indexes[key]
	if !exists {
		index = int32(len(*list))
		indexes[key], *list = index, append(*list, value)
	}
	return index
}

// requireField returns *value, or appends name to missing if value is nil.
func requireField[T any](missing *[]string, name string, value *T) (result T) {
	if value == nil {
		*missing = append(*missing, name)
		return result
	}
	return *value
}

// convertFields returns the event of line without its indexes, and the required fields that are absent.
func (line *jsonEvent) convertFields(op Op) (event Event, missing []string) {
	event = Event{Op: op, Call: None, Site: None, ConcurrentCount: line.ConcurrentCount, Handle: line.Handle}
	requireField(&missing, "process", line.Process)
	if op.IsDiskCall() && op != Syncfs {
		event.Path = requireField(&missing, "path", line.Path)
	}
	switch op {
	case Link, Rename:
		event.NewPath = requireField(&missing, "new_path", line.NewPath)
	case Write:
		event.Offset, event.Data = requireField(&missing, "offset", line.Offset), requireField(&missing, "data", line.Data)
	case Setxattr:
		event.Name, event.Data = requireField(&missing, "name", line.Name), requireField(&missing, "data", line.Data)
	case Truncate:
		event.Offset = requireField(&missing, "size", line.Size)
	case Fsync, Fdatasync:
		if line.Offset != nil || line.Length != nil {
			event.Offset, event.Length = requireField(&missing, "offset", line.Offset), requireField(&missing, "length", line.Length)
		}
	case Symlink:
		event.Name = requireField(&missing, "target", line.Target)
	case Mark:
		event.Name = requireField(&missing, "label", line.Label)
	case Send, Receive:
		requireField(&missing, "message", line.Message)
	default:
	}
	return event, missing
}

func (p *jsonParser) parseEvent(text []byte) error {
	var line jsonEvent
	if err := unmarshalLine(text, &line); err != nil {
		return err
	}
	if line.Op == nil {
		return errors.New("the event lacks the field \"op\"")
	}
	op := sdktrace.ParseOp(*line.Op)
	if !op.IsValid() || op == CallBegin || op == CallEnd {
		var names []string
		for known := Create; known <= Mark; known++ {
			names = append(names, known.String())
		}
		return fmt.Errorf("op %.60q is not one of %s, %v", *line.Op, strings.Join(names, ", "), Symlink)
	}
	if op.IsSync() {
		if err := rejectUnknownFields(text, &line); err != nil {
			return err
		}
	}
	event, missing := line.convertFields(op)
	switch {
	case len(missing) > 0:
		return fmt.Errorf("%v lacks the field %q", op, missing[0])
	case op.IsSync() && (line.Size != nil || line.Data != nil):
		return fmt.Errorf("%v cannot have the field \"size\" or \"data\"; a range has \"offset\" and \"length\"", op)
	case op == Syncfs && (line.Offset != nil || line.Length != nil):
		return errors.New("syncfs cannot have a range")
	case op.IsSync() && line.Length != nil && *line.Length == 0:
		return fmt.Errorf("the \"length\" of %v is 0; omit \"offset\" and \"length\" to sync the whole file", op)
	case line.IsSetup && !op.IsDiskCall():
		return fmt.Errorf("%v is not a disk call, so it cannot be part of the setup", op)
	case len(p.setupLines)+len(p.eventLines) >= MaxEventCount:
		return fmt.Errorf("the trace exceeds the limit of %d events", MaxEventCount)
	}
	t := p.trace
	event.Process = internValue(p.processIndexes, &t.Processes, *line.Process, *line.Process)
	if line.Source != nil {
		event.Site = internValue(p.siteIndexes, &t.Sites, *line.Source, *line.Source)
	}
	if op == Send || op == Receive {
		event.Message = internValue(p.messageIndexes, &p.messages, *line.Message, jsonMessage{name: *line.Message})
		if err := p.messages[event.Message].setLine(op, p.line); err != nil {
			return err
		}
	}
	if line.IsSetup {
		t.Setup, p.setupLines = append(t.Setup, event), append(p.setupLines, p.line)
	} else {
		t.Events, p.eventLines = append(t.Events, event), append(p.eventLines, p.line)
	}
	return nil
}

func (m *jsonMessage) setLine(op Op, line int) error {
	stored := &m.sendLine
	if op == Receive {
		stored = &m.receiveLine
	}
	if *stored != 0 {
		return fmt.Errorf("duplicate %v of message %.100q: the first is on line %d", op, m.name, *stored)
	}
	*stored = line
	return nil
}

func (p *jsonParser) sortAndValidate() error {
	t := p.trace
	var eventError *EventError
	order, err := SortEvents(t.Events)
	if errors.As(err, &eventError) {
		p.line = p.eventLines[eventError.Index]
		return fmt.Errorf("receive of %.100q: %w", p.messages[t.Events[eventError.Index].Message].name, eventError.Err)
	}
	sorted := make([]Event, len(order))
	for position, index := range order {
		sorted[position] = t.Events[index]
	}
	t.Events = sorted
	p.line, err = p.headerLine, Validate(t)
	if !errors.As(err, &eventError) {
		return err
	}
	if eventError.IsSetup {
		p.line = p.setupLines[eventError.Index]
	} else {
		p.line = p.eventLines[order[eventError.Index]]
	}
	return eventError.Err
}
