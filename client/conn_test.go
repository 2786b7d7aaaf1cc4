package client

import (
	"net"
	"reflect"
	"testing"
)

func TestAConnHasEveryMethodOfTCP(t *testing.T) {
	ours, tcp := reflect.ValueOf(new(Conn)), reflect.ValueOf(new(net.TCPConn))
	for i := range tcp.NumMethod() {
		name := tcp.Type().Method(i).Name
		if method := ours.MethodByName(name); !method.IsValid() || method.Type() != tcp.Method(i).Type() {
			t.Errorf("a Conn lacks %s", name)
		}
	}
}
