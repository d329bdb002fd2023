package client

import "github.com/wilhaven/qcmesh/internal/rpc/router"

func init() {
	router.GetClientRouter = func(client any) *router.Router { return client.(*Client).router }
}
