package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadFile reads the reports that a command printed with --json.
func ReadFile(path string) ([]Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	var reports []Report
	for {
		var next Report
		err := decoder.Decode(&next)
		switch {
		case errors.Is(err, io.EOF):
			return reports, nil
		case err != nil:
			return nil, fmt.Errorf("%s: report %d is not the output of --json: %w", path, len(reports)+1, err)
		case next.Name == "" || next.Status == "":
			return nil, fmt.Errorf("%s: report %d has no name or no status; expected the output of --json", path, len(reports)+1)
		}
		reports = append(reports, next)
	}
}
