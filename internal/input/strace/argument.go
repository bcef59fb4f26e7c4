package strace

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// descriptor is a file descriptor as strace prints it with -yy.
type descriptor struct {
	// number is -1 for AT_FDCWD.
	number int
	// target is an absolute path, or a description such as "pipe:[7]" or "TCP:[a:1->b:2]".
	target    string
	isDeleted bool
	isDevice  bool
	// description is what number referred to when the call began, or nil if no traced call made it.
	description *openDescription
}

// isFile reports whether d is a regular file, a directory or a FIFO.
func (d descriptor) isFile() bool { return strings.HasPrefix(d.target, "/") && !d.isDevice }

// isEventfd accepts the kernel's name, and the state that newer versions of strace print instead.
func (d descriptor) isEventfd() bool {
	return d.target == "anon_inode:[eventfd]" || strings.HasPrefix(d.target, "{eventfd-")
}

// setError records that the call cannot be modelled, unless it already has an error.
func (c *call) setError(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

func (c *call) getArgument(index int) string {
	if index >= len(c.arguments) {
		c.setError("argument %d is missing", index+1)
		return ""
	}
	return c.arguments[index]
}

// parseInteger parses the decimal, octal or hexadecimal number at the start of text, which may be in brackets.
func (c *call) parseInteger(text string) int64 {
	text = strings.TrimPrefix(text, "[")
	if end := strings.IndexAny(text, "]<,} "); end >= 0 {
		text = text[:end]
	}
	value, err := strconv.ParseInt(text, 0, 64)
	if err != nil {
		c.setError("%.40q is not an integer", text)
	}
	return value
}

func (c *call) getInteger(index int) int64 { return c.parseInteger(c.getArgument(index)) }

func (c *call) getResult() int64 { return c.parseInteger(c.result) }

// appendBytes appends the bytes of a run of \xHH escapes.
func (c *call) appendBytes(data []byte, escapes string) []byte {
	if indexText, isDecoded := strings.CutPrefix(escapes, bufferPrefix); isDecoded {
		buffer := (*c.buffers)[c.parseInteger(indexText)]
		if len(data) == 0 {
			return buffer
		}
		return append(data, buffer...)
	}
	start := len(data)
	data = append(data, make([]byte, len(escapes)/escapeLength)...)
	if !decodeEscapes(data[start:], escapes) {
		c.setError("%.40q is not a hexadecimal string", escapes)
	}
	return data
}

// getBytes returns the concatenation of all strings in an argument, such as a buffer or an I/O vector.
func (c *call) getBytes(index int) []byte { return c.parseStrings(c.getArgument(index)) }

func (c *call) parseStrings(text string) []byte {
	var data []byte
	for position, part := range strings.Split(text, `"`) {
		if position%2 == 1 {
			data = c.appendBytes(data, part)
		} else if strings.HasPrefix(part, "...") {
			c.setError("a buffer is longer than the limit of %d bytes", maxStringLength)
		}
	}
	return data
}

// getWrittenBytes returns the part of the buffers in argument 1 that a write transferred.
func (c *call) getWrittenBytes() []byte {
	data, length := c.getBytes(1), c.getResult()
	if int64(len(data)) < length {
		c.setError("strace printed %d of %d written bytes", len(data), length)
		return nil
	}
	return data[:length:length]
}

// hasFlag reports whether an argument contains the symbolic constant flag. A missing argument has no flags.
func (c *call) hasFlag(index int, flag string) bool {
	if index < 0 || index >= len(c.arguments) {
		return false
	}
	return slices.Contains(strings.FieldsFunc(c.arguments[index], func(r rune) bool { return strings.ContainsRune("|={}, ", r) }), flag)
}

func (c *call) getDescriptor(index int) descriptor { return c.parseDescriptor(c.getArgument(index)) }

// parseDescriptor parses "3</path>", "3</path>(deleted)", "3<TCP:[a:1->b:2]>" or "AT_FDCWD</path>".
func (c *call) parseDescriptor(text string) descriptor {
	d := descriptor{number: -1}
	text, d.isDeleted = strings.CutSuffix(text, "(deleted)")
	number, target, _ := strings.Cut(text, "<")
	if number != "AT_FDCWD" {
		d.number = int(c.parseInteger(number))
		d.description = c.descriptions[d.number]
	}
	d.target = strings.TrimSuffix(target, ">")
	if strings.HasPrefix(d.target, `\x`) {
		var escapes string
		escapes, _, d.isDevice = strings.Cut(d.target, "<") // A device number follows the path of a device.
		// Older versions of strace leave the kernel's suffix in the path.
		absolutePath, isDeleted := strings.CutSuffix(string(c.appendBytes(nil, escapes)), " (deleted)")
		d.target, d.isDeleted = absolutePath, d.isDeleted || isDeleted
	}
	if d.isDevice && d.description != nil && strings.HasPrefix(d.description.target, controllerPrefix) {
		d.target = d.description.target
	}
	return d
}

// listedDescriptorPattern matches one element of "[3<a>, 4<b>]" or "[3<a> 4<b>]".
var listedDescriptorPattern = regexp.MustCompile(`(\d+<.*?[^-]>(?:\(deleted\))?)(?:,? |\]$)`)

func (c *call) listDescriptors(text string) []descriptor {
	var descriptors []descriptor
	for _, match := range listedDescriptorPattern.FindAllStringSubmatch(text, -1) {
		descriptors = append(descriptors, c.parseDescriptor(match[1]))
	}
	return descriptors
}
