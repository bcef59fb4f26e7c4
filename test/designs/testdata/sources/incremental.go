package checkpoint

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lakemoor.example/crashcut/stripefs"
)

// headerLength is the length of the start of a rank's data, which a step stores only if it has changed.
const headerLength = 4096

// Header describes the start of one rank's data.
type Header struct {
	Digest string `json:"digest,omitempty"`
	// Base, if not nil, is where the earlier step BaseStep stores it.
	Base     *Extent `json:"base,omitempty"`
	BaseStep int64   `json:"base_step,omitempty"`
}

// omitHeader is the stage that cuts an unchanged header off the rank's data.
func (s *saver) omitHeader() error {
	if len(s.data) < headerLength {
		return nil
	}
	digest, rank := sha256.Sum256(s.data[:headerLength]), s.session.GetRank()
	s.header.Digest = hex.EncodeToString(digest[:16])
	previous, err := FindLatest(s.session.GetClient(), s.options.Directory)
	if previous == nil || rank >= len(previous.Headers) || previous.Headers[rank].Digest != s.header.Digest {
		return err
	}
	if s.header, s.data = previous.Headers[rank], s.data[headerLength:]; s.header.Base == nil {
		base := previous.GetExtent(s.options.Directory, rank)
		base.Length = headerLength
		s.header.Base, s.header.BaseStep = &base, previous.Number
	}
	return nil
}

// appendBaseSteps returns kept with the steps that users refer to.
func appendBaseSteps(kept, users []Step) []Step {
	kept = slices.Clone(kept)
	for _, user := range users {
		for _, header := range user.Headers {
			if header.Base != nil {
				kept = append(kept, Step{Number: header.BaseStep})
			}
		}
	}
	return kept
}

// ReadData returns the bytes that a rank saved in s.
func (s *Step) ReadData(client *stripefs.Client, directory string, rank int) ([]byte, error) {
	data, err := ReadExtent(client, s.GetExtent(directory, rank))
	if err != nil || rank >= len(s.Headers) || s.Headers[rank].Base == nil {
		return data, err
	}
	header, err := ReadExtent(client, *s.Headers[rank].Base)
	return append(header, data...), err
}
