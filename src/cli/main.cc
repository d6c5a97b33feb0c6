#include "cli/command.h"

int main(int argc, char** argv) { return twinstore::run_command_line(argc, argv); }
