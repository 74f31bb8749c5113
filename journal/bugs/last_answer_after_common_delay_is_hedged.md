# The last answer after a common delay was hedged

A direct read asks no substitute while more fragments are overdue than parity could replace. It counted only the pending ones. A check that ran amid the answers found one or two
pending, marked their holders as late, and read parity. `TestDelayOfAllHoldersAddsNoLoad` failed that way in 1 of 200 runs. The check now also counts the overdue answers of its last
20 ms, so a holder that really is later is hedged one check afterwards. The test then passed 1,000 runs, and `TestLastAnswerAfterACommonDelayAddsNoLoad` forces the order.
