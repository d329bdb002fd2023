package main

func init() {
	progressMutants = append(progressMutants,
		mutant{"a client that sends no ping", []edit{
			{"protocol/collector/linkpool/ping.go", "p.environment.Send(link, pingFrame)", ""},
		}},
		mutant{"an owner that returns no ping", []edit{
			{"protocol/voter/voter.go", "case *clientwire.Ping:\n\t\tsession.Send(m)", "case *clientwire.Ping:"},
		}},
	)
}
