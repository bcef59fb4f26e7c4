package job

import (
	"bytes"
	"fmt"
)

// migratePayload converts a payload of version 1 or 2, which a cluster holds if it was upgraded during a job. Such a
// payload starts with a letter for its kind. The Arguments of the result are JSON.
func migratePayload(data []byte) (payload taggedPayload, isMigrated bool) {
	switch {
	case len(data) == 4 && bytes.HasPrefix(data, []byte("s\x01")):
		return taggedPayload{Version: 1, Kind: "shard", Arguments: fmt.Appendf(nil, `{"Index": %d, "Count": %d}`, data[2], data[3])}, true
	case string(data) == "j\x01":
		return taggedPayload{Version: 1, Kind: "join", Arguments: []byte("{}")}, true
	case string(data) == "n\x01":
		return taggedPayload{Version: 1, Kind: "total", Arguments: []byte("{}")}, true
	case bytes.HasPrefix(data, []byte(`e{"version":1`)):
		return taggedPayload{Version: 1, Kind: "explicit", Arguments: data[1:]}, true
	case bytes.HasPrefix(data, []byte("t2")):
		return taggedPayload{Version: 2, Kind: "tally", Arguments: data[2:]}, true
	}
	return payload, false
}
