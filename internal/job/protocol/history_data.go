package protocol

import (
	"bufio"
	"errors"
	"iter"
	"os"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/sdk/trace"
)

// historyMessage is a HistoryRequest whose data is in a file, once for all histories.
type historyMessage struct {
	Request  HistoryRequest
	DataPath string
	// DataRanges holds the start and the end in that file of each result of listCallData.
	DataRanges [][2]int
	DataLength int
}

func (r HistoryRequest) listCallData() iter.Seq[*[]byte] {
	return func(yield func(*[]byte) bool) {
		for _, history := range r.Histories {
			for _, calls := range [][]trace.HistoryCall{history.Setup, history.Calls} {
				for index := range calls {
					if !yield(&calls[index].Data) {
						return
					}
				}
			}
		}
	}
}

// moveDataToFile removes the data from the calls of m.Request.
func (m *historyMessage) moveDataToFile(file *os.File) error {
	type sliceIdentity struct {
		firstByte *byte
		length    int
	}
	output, ranges := bufio.NewWriter(file), map[sliceIdentity][2]int{{}: {}}
	for data := range m.Request.listCallData() {
		var identity sliceIdentity
		if len(*data) > 0 {
			identity = sliceIdentity{&(*data)[0], len(*data)}
		}
		if _, isWritten := ranges[identity]; !isWritten {
			_, _ = output.Write(*data) // Flush returns the first error.
			ranges[identity] = [2]int{m.DataLength, m.DataLength + len(*data)}
			m.DataLength += len(*data)
		}
		m.DataRanges = append(m.DataRanges, ranges[identity])
	}
	for data := range m.Request.listCallData() { // Histories may share their Setup.
		*data = nil
	}
	m.DataPath = file.Name()
	return errors.Join(output.Flush(), file.Close())
}

// recordHistory reverts moveDataToFile, and passes the request to target.
func (m *historyMessage) recordHistory(target FileTarget) error {
	file, err := os.Open(m.DataPath)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := heap.MapFile(file, 0, max(m.DataLength, 1))
	if err != nil {
		return err
	}
	for data := range m.Request.listCallData() {
		start, end := m.DataRanges[0][0], m.DataRanges[0][1]
		*data, m.DataRanges = content[start:end:end], m.DataRanges[1:]
	}
	return target.RecordHistory(m.Request)
}
