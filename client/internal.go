package client

import "github.com/wilhaven/qcmesh/internal/rpc/router"

func init() {
	router.GetClientInternals = func(client any) router.ClientInternals {
		c := client.(*Client)
		return router.ClientInternals{Router: c.router, Directory: c.routing.Directory, HTTP: c.http, Revocations: c.routing.Revocations}
	}
}
