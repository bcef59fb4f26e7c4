package stripefs

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// ID identifies a file or directory for its whole life, and is never reused. From the most
// significant digit down it holds the allocator's epoch, a sequence number, the allocating metadata
// server and the owning metadata server.
type ID uint64

// RootID identifies the root directory. Its epoch is 0, which no server allocates from.
const RootID ID = MetadataServerCount

const (
	idsPerSequenceNumber    = MetadataServerCount * MetadataServerCount
	sequenceNumbersPerEpoch = 1 << 30
)

func newID(epoch, sequenceNumber uint64, allocator, owner int) ID {
	return ID((epoch*sequenceNumbersPerEpoch+sequenceNumber)*idsPerSequenceNumber + uint64(allocator*MetadataServerCount+owner))
}

// GetServer returns the metadata server that holds the directory's entries or the file's size.
func (id ID) GetServer() int { return int(id % MetadataServerCount) }

// String returns the ID in hexadecimal, as in the names of local files.
func (id ID) String() string { return string(id.appendText(make([]byte, 0, 16))) }

// appendText is strconv.AppendUint in base 16 without its generality. Every request builds a path from an ID.
func (id ID) appendText(text []byte) []byte {
	for shift := (bits.Len64(uint64(id)|1) - 1) &^ 3; shift >= 0; shift -= 4 {
		text = append(text, "0123456789abcdef"[id>>shift&15])
	}
	return text
}

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid ID %q: %w", text, syscall.EUCLEAN)
	}
	return ID(value), nil
}

// Entry is the immutable value of a directory entry. The zero Entry means that there is none.
type Entry struct {
	ID   ID
	Kind disk.Kind
	// Layout is zero for a directory.
	Layout Layout
}

// GetRootEntry returns the entry of the root directory.
func GetRootEntry() Entry { return Entry{ID: RootID, Kind: disk.Directory} }

// String returns "" for the zero Entry, "d:ID" for a directory and "f:ID:COUNT:SIZE" for a file.
func (e Entry) String() string {
	switch e.Kind {
	case disk.Directory:
		return "d:" + e.ID.String()
	case disk.File:
		text := e.ID.appendText(append(make([]byte, 0, 48), "f:"...))
		text = strconv.AppendInt(append(text, ':'), int64(e.Layout.StripeCount), 10)
		return string(strconv.AppendInt(append(text, ':'), e.Layout.StripeSize, 10))
	default:
		return ""
	}
}

// ParseEntry is the inverse of Entry.String.
func ParseEntry(text string) (Entry, error) {
	if text == "" {
		return Entry{}, nil
	}
	kind, rest, _ := strings.Cut(text, ":")
	idText, layoutText, hasLayout := strings.Cut(rest, ":")
	id, err := ParseID(idText)
	switch {
	case err == nil && kind == "d" && !hasLayout:
		return Entry{ID: id, Kind: disk.Directory}, nil
	case err == nil && kind == "f":
		countText, sizeText, _ := strings.Cut(layoutText, ":")
		count, countErr := strconv.Atoi(countText)
		size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
		if layout := (Layout{StripeCount: count, StripeSize: size}); countErr == nil && sizeErr == nil && layout.Validate() == nil {
			return Entry{ID: id, Kind: disk.File, Layout: layout}, nil
		}
	}
	return Entry{}, fmt.Errorf("invalid directory entry %q: %w", text, syscall.EUCLEAN)
}
