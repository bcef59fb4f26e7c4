package job

import "testing"

func TestDescribeKindNamesWrappedUnits(t *testing.T) {
	type wrapperArguments struct{ Data, Payload []byte }
	inner := Kind[int]("shard").NewUnit(3)
	outer := Kind[wrapperArguments]("execution").WrapUnit(inner, wrapperArguments{Data: []byte("data"), Payload: inner.Payload})
	for expected, unit := range map[string]Unit{"root": {}, "shard": inner, "execution/shard": outer} {
		if actual := unit.DescribeKind(); actual != expected {
			t.Errorf("DescribeKind() = %q, expected %q", actual, expected)
		}
	}
}
