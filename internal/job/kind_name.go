package job

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
)

// DescribeKind returns the unit's kind for logs, followed by those of the units that it wraps, as in "execution/shard".
func (u Unit) DescribeKind() string {
	if len(u.Payload) == 0 {
		return "root"
	}
	return findKinds(u.Payload)
}

// findKinds returns the kinds of the payload in the decoded CBOR value, or "" if it holds none.
func findKinds(value any) string {
	switch value := value.(type) {
	case []byte:
		payload, err := decodePayload(value)
		if err != nil {
			return ""
		}
		var arguments any
		_ = codec.Unmarshal(payload.Arguments, &arguments) // Arguments in JSON wrap no unit.
		if innerKinds := findKinds(arguments); innerKinds != "" {
			return payload.Kind + "/" + innerKinds
		}
		return payload.Kind
	case map[any]any:
		return findKinds(slices.Collect(maps.Values(value)))
	case []any:
		for _, element := range value {
			if kinds := findKinds(element); kinds != "" {
				return kinds
			}
		}
	}
	return ""
}
