# Against PostgreSQL on four machines

## Question

[On one machine](commit-path-against-postgresql.md), all four copies share one device, which halves Twinstore's rate and takes a tenth of PostgreSQL's. What is the ratio when each copy has its own device?
Four copies need four machines, and the generators two more.
