# Receive windows from one budget

**Decision.** A node divides one budget of bytes among all the connections on which it receives bulk data, as their TCP receive windows.
