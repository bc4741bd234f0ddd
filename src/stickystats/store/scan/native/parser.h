/* Converts the planner's tuples to a Program. */
#ifndef STICKYSTATS_PARSER_H
#define STICKYSTATS_PARSER_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>

#include "program.h"

typedef struct {
    Program program;
    uint64_t *output;
    size_t output_length;
    size_t zones_offset;
    size_t register_count;
    Chunk *terms;      /* The factors of every aggregation share these. */
    Chunk *case_planes[MAX_AXES];
    void *allocations; /* A linked list. */
    jmp_buf on_error;
} Parser;

/* The caller sets the fields before `terms`, and the program's mapping and sizes. Returns false
 * with an exception set. Call free_program in either case. */
bool parse_program(Parser *parser, PyObject *instructions);
void free_program(Parser *parser);

#endif
