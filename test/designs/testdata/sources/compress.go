package checkpoint

import (
	"bytes"
	"compress/zlib"
	"io"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
)

// markerName is an empty file in the directory of a compressed step. Steps without it stay readable.
const markerName = "/zlib"

func compressData(data []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := zlib.NewWriterLevel(&compressed, zlib.BestSpeed) // The level is valid, and a Buffer returns no error.
	_, _ = writer.Write(data)
	_ = writer.Close()
	return compressed.Bytes()
}

func (s *saver) createMarker() error {
	file, err := s.session.Create(s.step.getDirectory(s.options.Directory)+markerName, stripefs.GetDefaultLayout())
	if err != nil {
		return err
	}
	return file.Close()
}

// ReadData returns the bytes that a rank saved in s.
func (s *Step) ReadData(client *stripefs.Client, directory string, rank int) ([]byte, error) {
	marker, err := client.LookupPath(s.getDirectory(directory) + markerName)
	if err != nil {
		return nil, err
	}
	stored, err := ReadExtent(client, s.GetExtent(directory, rank))
	if err != nil || marker.Kind == disk.Absent {
		return stored, err
	}
	reader, err := zlib.NewReader(bytes.NewReader(stored))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
