package protocol

import (
	"errors"
	"net"
	"net/rpc"
	"testing"
)

type halvingService struct{}

func (halvingService) HalveNumber(number int, half *int) error {
	if *half = number / 2; number%2 != 0 {
		return errors.New("odd")
	}
	return nil
}

func TestConnectionContinuesAfterMethodError(t *testing.T) {
	server := rpc.NewServer()
	if err := server.RegisterName(ServiceName, halvingService{}); err != nil {
		t.Fatal(err)
	}
	clientEnd, serverEnd := net.Pipe()
	go server.ServeConn(serverEnd)
	c, method, half := newConnection(clientEnd, clientEnd), ServiceName+".HalveNumber", 0
	if err := c.callMethod(method, 3, &half); !errors.Is(err, rpc.ServerError("odd")) {
		t.Errorf("the call with 3 returned %v, expected the method's error", err)
	}
	if err := c.callMethod(method, 8, &half); err != nil || half != 4 {
		t.Errorf("the call with 8 returned %d and %v, expected 4", half, err)
	}
	_ = serverEnd.Close()
	err := c.callMethod(method, 8, &half)
	if _, isReported := errors.AsType[rpc.ServerError](err); err == nil || isReported {
		t.Errorf("the call on a closed connection returned %v, expected a transport error", err)
	}
}
