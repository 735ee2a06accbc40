"""Records what clients send and get while nodes fail, and checks the record against docs/promises.md.

The parts share nothing but a folder of records, so they can run on different machines:

    clients, workload, protocols   what clients send, and what they get
    bank, diary, stream, exports   what further clients send: transfers, a table's rebuilds, small batches, and exports
    races                          writes that are cancelled just as they commit
    watch                          what the kernel and the disks say of each node
    faults, testbed                what is done to the nodes, when all are on this machine
    reruns, losses                 a second workload and its faults, which aim at recomputation
    standby                        handovers, takeovers and clocks that jump
    feature_clients, _faults       results from workers, a policy and a mask, files that are replaced, and spikes of queries
    feature_checks, _lies          the further rules for those, and the lies that each rule must find
    judge                          the verdict, from the record alone
"""
